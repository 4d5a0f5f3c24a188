//! A survey that has been indexed.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_client::{IndexedSurvey, JobOptions};
use pyo3::prelude::*;

use crate::{
    calls::{block_on, raise},
    jobs::Client,
};

type FloatsByWord = BTreeMap<String, Vec<u8>>;

/// Without a client, its files are this machine's.
#[pyclass(frozen)]
pub struct Survey {
    pub indexed: Arc<IndexedSurvey>,
}

#[pymethods]
impl Survey {
    #[new]
    fn new(
        py: Python,
        input: Vec<String>,
        split: String,
        client: Option<&Client>,
    ) -> PyResult<Self> {
        let inputs =
            JobOptions { input, split: Some(split), ..JobOptions::default() }.check_inputs();
        let inputs = inputs.map_err(raise)?;
        let client = client.map(|handle| &handle.client);
        Ok(Self {
            indexed: block_on(py, async || IndexedSurvey::new(inputs, client).await)?.into(),
        })
    }

    /// The same survey, for jobs that are not to list its files again.
    fn fix(&self, py: Python, client: &Client) -> PyResult<Self> {
        Ok(Self { indexed: block_on(py, async || self.indexed.fix(&client.client).await)?.into() })
    }

    fn chunks(&self) -> u64 {
        self.indexed.chunks
    }

    /// Each chunk's number of traces, and by word three floats a chunk: the first, the least and the greatest.
    fn headers(
        &self,
        py: Python,
        words: Vec<String>,
        client: Option<&Client>,
    ) -> PyResult<(Vec<u64>, FloatsByWord)> {
        let client = client.map(|handle| &handle.client);
        let headers = block_on(py, async || self.indexed.headers(&words, client).await)?;
        let bytes = |(word, values): (String, Vec<[f64; 3]>)| {
            (word, values.into_iter().flatten().flat_map(f64::to_ne_bytes).collect())
        };
        Ok((headers.traces, headers.words.into_iter().map(bytes).collect()))
    }
}
