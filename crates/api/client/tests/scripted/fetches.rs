//! A large result on its way into a pipe.

use std::{io::Read, os::fd::AsRawFd, path::PathBuf};

use gridspan_client::ResultFiles;
use gridspan_model::{
    Digest,
    job::{Blob, Output},
};
use gridspan_protocol::client_api::{ApiError, ApiRequest};
use gridspan_transport::{Stream, wire};
use tokio::{io::AsyncWriteExt, sync::watch};

use crate::with_gateway;

/// The gateway holds the second half back until the pipe's reader has had a byte of the first.
#[tokio::test]
async fn a_pipe_gets_a_large_result_as_it_comes_and_a_broken_stream_is_carried_on() {
    let content = &b"seven b".repeat(10 << 20);
    let result = Blob { digest: Digest(blake3::hash(content).into()), bytes: content.len() as u64 };
    let (mut reader, writer) = std::io::pipe().unwrap();
    let (has_read, heard) = watch::channel(false);
    let reading = std::thread::spawn(move || {
        let mut all = vec![0];
        reader.read_exact(&mut all).unwrap();
        has_read.send_replace(true);
        reader.read_to_end(&mut all).map(|_| all).unwrap()
    });
    let client_api = async |mut stream: Stream| {
        let ApiRequest::Download { bytes, .. } = wire::read(&mut stream).await? else { panic!() };
        wire::write(&mut stream, &Some(Ok::<_, ApiError>(()))).await?;
        let mut end = bytes.end;
        match bytes.start {
            0 => end /= 2,
            _ => {
                let mut heard = heard.clone();
                let read = tokio::time::timeout(crate::LONG, heard.wait_for(|&has_read| has_read));
                assert!(read.await.is_ok(), "the pipe has been given nothing");
            }
        }
        stream.write_all(&content[bytes.start as usize..end as usize]).await?;
        stream.shutdown().await
    };
    let path = PathBuf::from(format!("/proc/self/fd/{}", writer.as_raw_fd()));
    let mut files = ResultFiles::create(&path, &Output::Concat).unwrap();
    let fetch = async |client: gridspan_client::Client| {
        client.fetch_files("night", result, 0..result.bytes, &mut files).await
    };
    with_gateway(client_api, fetch).await.unwrap();
    files.keep().unwrap();
    drop(writer);
    assert!(reading.join().unwrap() == *content);
}
