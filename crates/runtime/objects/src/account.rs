//! Who asks which store, and the only way by which requests leave.

use std::{io, sync::Arc, time::Duration};

use object_store::{
    ClientOptions, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3, AmazonS3Builder, AwsCredential},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};
use reqwest::{
    Method, Url,
    header::{HeaderValue, IF_NONE_MATCH},
};

use crate::invalid;

/// A store that throttles or restarts is asked again for this long, before the caller hears of it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

/// No request has a limit on its whole time, which would be one on its size over a slow line. A
/// part of an upload is sent before its answer begins, so this is long.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
const LONGEST_UPLOAD_OF_A_PART: Duration = Duration::from_secs(3600);
const CONNECTING_TIME: Duration = Duration::from_secs(5);

/// Where a store is, and who is asking.
#[derive(Clone, PartialEq)]
pub struct Account {
    pub endpoint: String,
    pub region: Option<String>,
    pub key_id: String,
    pub secret: String,
    pub token: Option<String>,
}

/// Sends requests to one scheme, host and port, with no proxy, and follows no redirection. All of the
/// library's requests come through here, so none can reach a service that hands out credentials.
#[derive(Clone, Debug)]
struct Endpoint {
    url: Url,
    for_reads: reqwest::Client,
    for_writes: reqwest::Client,
}

impl Account {
    /// From the variables that other S3 tools read. Each that is needed must be set.
    pub fn from_environment() -> io::Result<Self> {
        Self::from_variables(|name| std::env::var(name).ok())
    }

    fn from_variables(read: impl Fn(&str) -> Option<String>) -> io::Result<Self> {
        let variable = |name| read(name).filter(|value| !value.is_empty());
        let required =
            |name| variable(name).ok_or_else(|| invalid(format!("set {name} to reach the store")));
        Ok(Self {
            endpoint: variable("AWS_ENDPOINT_URL_S3")
                .map_or_else(|| required("AWS_ENDPOINT_URL"), Ok)?,
            region: variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION")),
            key_id: required("AWS_ACCESS_KEY_ID")?,
            secret: required("AWS_SECRET_ACCESS_KEY")?,
            token: variable("AWS_SESSION_TOKEN"),
        })
    }

    /// Asks the store nothing yet.
    pub(crate) fn store(&self, bucket: &str) -> io::Result<AmazonS3> {
        // The library panics at what cannot be put in a request.
        let is_plain =
            |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        let words = [&self.key_id, &self.secret].into_iter().chain(&self.region).chain(&self.token);
        if !words.into_iter().all(is_plain) {
            return Err(invalid(
                "the store's region, key and secret must not be empty, nor have blanks or special letters",
            ));
        }
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
            || !bucket.bytes().all(is_name)
        {
            return Err(invalid("use s3://BUCKET/KEY, with no wildcard in the bucket's name"));
        }
        let endpoint = Endpoint::new(&self.endpoint)?;
        let credential = AwsCredential {
            key_id: self.key_id.clone(),
            secret_key: self.secret.clone(),
            token: self.token.clone(),
        };
        let retries =
            RetryConfig { retry_timeout: PATIENCE, max_retries: 1000, ..RetryConfig::default() };
        AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_endpoint(endpoint.url.as_str())
            .with_http_connector(endpoint)
            .with_retry(retries)
            .with_bucket_name(bucket)
            .with_region(self.region.as_deref().unwrap_or("us-east-1"))
            .build()
            .map_err(invalid)
    }
}

impl Endpoint {
    fn new(text: &str) -> io::Result<Self> {
        let is_plain = |url: &Url| {
            ["http", "https"].contains(&url.scheme())
                && url.query().or(url.fragment()).or(url.password()).is_none()
                && url.username().is_empty()
        };
        let url = Url::parse(text).ok().filter(is_plain).ok_or_else(|| {
            invalid("the store's endpoint must be a URL, such as https://s3.example.org")
        })?;
        // It fails if this process has chosen already.
        #[expect(deprecated, reason = "the fabric uses this provider too")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let client = |silence| {
            let builder = reqwest::Client::builder()
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(CONNECTING_TIME)
                .read_timeout(silence);
            // A machine with no certificates at all can still speak plain HTTP.
            let builder = if url.scheme() == "http" { builder.tls_certs_only([]) } else { builder };
            builder.build().map_err(invalid)
        };
        Ok(Self {
            for_reads: client(LONGEST_SILENCE)?,
            for_writes: client(LONGEST_UPLOAD_OF_A_PART)?,
            url,
        })
    }
}

impl HttpConnector for Endpoint {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Endpoint {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let url = Url::parse(&request.uri().to_string()).ok();
        let Some(url) = url.filter(|url| url.origin() == self.url.origin()) else {
            let why = invalid("a request may go only to the store's endpoint");
            return Err(HttpError::new(HttpErrorKind::InvalidRequest, why));
        };
        // The library would let the end of an upload in parts replace a finished object.
        if request.method() == Method::POST && url.query_pairs().any(|(name, _)| name == "uploadId")
        {
            request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        }
        let client = if request.method().is_safe() { &self.for_reads } else { &self.for_writes };
        client.call(request).await
    }
}

#[cfg(test)]
mod tests;
