//! Each server here is a listener of the test's own, on the loopback.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::mpsc,
};

use super::*;
use crate::Bucket;

/// Gives every request this answer. Returns its URL, and the head of each request.
fn serve(answer: String) -> (String, mpsc::Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, heard) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let _ = sender.send(head.join("\n"));
            let _ = write!(
                stream,
                "HTTP/1.1 {answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
            );
        }
    });
    (url, heard)
}

fn account(endpoint: &str) -> Account {
    Account {
        endpoint: endpoint.into(),
        region: None,
        key_id: "ada".into(),
        secret: "secret".into(),
        token: None,
    }
}

#[test]
fn there_is_no_account_without_an_endpoint_a_key_and_a_secret() {
    let needed = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    for (missing, instead) in needed.into_iter().flat_map(|name| [(name, None), (name, Some(""))]) {
        let read = |name: &str| match name == missing {
            true => instead.map(String::from),
            false => (name != "AWS_ENDPOINT_URL_S3").then(|| "set".into()),
        };
        let refusal = Account::from_variables(read).err().unwrap().to_string();
        assert_eq!(refusal, format!("set {missing} to reach the store"));
    }
    let blank = Account { key_id: String::new(), ..account("http://127.0.0.1:1") };
    assert!(blank.store("shots").is_err());
}

#[tokio::test]
async fn no_request_goes_to_another_server_than_the_endpoint() {
    let (store, heard_by_store) = serve("200 OK".into());
    let (other, heard_by_other) = serve("200 OK".into());
    let endpoint = Endpoint::new(&store).unwrap();
    let get = |url: &str| {
        let mut request = HttpRequest::new(Vec::new().into());
        *request.uri_mut() = url.parse().unwrap();
        endpoint.call(request)
    };
    assert!(get(&other).await.is_err() && heard_by_other.try_recv().is_err());
    assert!(get(&store).await.is_ok() && heard_by_store.try_recv().is_ok());
}

#[test]
fn a_refusal_or_a_redirection_ends_the_call_and_leads_to_no_other_server() {
    let (other, heard_by_other) = serve("200 OK".into());
    let redirection = format!("307 Temporary Redirect\r\nlocation: {other}/shots/a");
    for (answer, words) in [("403 Forbidden".into(), "refuses"), (redirection, "redirects")] {
        let (store, heard) = serve(answer);
        let bucket = Bucket::open("shots", &account(&store)).unwrap();
        let refusal = bucket.find("s3://shots/a".as_ref()).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert!(heard.recv().unwrap().contains("Credential=ada/"));
    }
    assert!(heard_by_other.try_recv().is_err());
}
