//! Calls on a stream that is opened again whenever it has ended.

use std::{io, sync::Mutex};

use gridspan_transport::rpc::{self, Answer, Caller};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite};

use super::lock;

/// The stream closes when this is dropped.
pub struct Redial<Q, A>(Mutex<Option<Caller<Q, A>>>);

impl<Q, A> Default for Redial<Q, A> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<Q: Serialize + Send + Sync + 'static, A: Answer + Send + 'static> Redial<Q, A> {
    /// `opening` runs only if no stream is open.
    pub fn caller<S: AsyncRead + AsyncWrite + Send + 'static>(
        &self,
        opening: impl Future<Output = io::Result<S>> + Send + 'static,
    ) -> Caller<Q, A> {
        let mut open = lock(&self.0);
        open.take_if(|caller| caller.is_closed());
        let connect = || {
            let (caller, carry) = rpc::connect(opening);
            tokio::spawn(carry);
            caller
        };
        open.get_or_insert_with(connect).clone()
    }
}
