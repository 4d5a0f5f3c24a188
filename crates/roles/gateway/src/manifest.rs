//! Finds where a job's chunks lie, loading only the pages of its manifest that are asked about.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Mutex},
};

use gridspan_model::{
    Chunk, Priority,
    export::{Access, OnTouch},
    job::{MAX_CHUNK_BYTES, Malformed, Manifest, Page, PageEntry, PageTable, Selection, Survey},
};
use gridspan_protocol::call::Read;
use gridspan_site::gateway::SourceFault;
use gridspan_store::blob_store;
use gridspan_transport::Fabric;
use tokio::{
    io::AsyncReadExt,
    sync::{OnceCell, watch},
};

use super::held::HeldInputs;

/// A site works at a few places of a survey at a time. A decoded page takes about 200 kB.
const PAGES_KEPT: usize = 32;

type Slot = Arc<OnceCell<Arc<Page>>>;

/// One job's manifest, as a gateway reads it.
pub struct ManifestReader {
    manifest: Manifest,
    pub held: HeldInputs,
    /// Goes with every read of the files that it lists.
    pub access: Arc<Access>,
    /// Whether the job verifies its input, which it may begin to do at any time.
    pub is_verified: watch::Sender<bool>,
    table: OnceCell<PageTable>,
    /// By their first chunks, the latest used last. All who want one page share one load.
    pages: Mutex<VecDeque<(Chunk, Slot)>>,
}

impl ManifestReader {
    pub fn new(survey: &Survey, access: Access) -> Self {
        let is_verified = watch::Sender::new(access.on_touch == OnTouch::Read);
        Self {
            manifest: survey.manifest.clone(),
            held: HeldInputs::new(&survey.earlier),
            is_verified,
            access: Arc::new(access),
            table: OnceCell::new(),
            pages: Mutex::default(),
        }
    }

    pub async fn locate(&self, fabric: &Fabric, chunk: Chunk) -> Result<Read, SourceFault> {
        let place = self.table(fabric).await?.page_of(chunk).ok_or_else(malformed)?;
        let page = self.page(fabric, place).await?;
        let chunk = page.locate(chunk - place.chunks.start).ok_or_else(malformed)?;
        if chunk.header_bytes + (chunk.range.end - chunk.range.start) > MAX_CHUNK_BYTES {
            return Err(malformed());
        }
        self.held.direct(fabric, Read { chunk, access: self.access_to_chunks() }).await
    }

    /// A survey can be verified after it has been touched.
    fn access_to_chunks(&self) -> Arc<Access> {
        let on_touch = if *self.is_verified.borrow() { OnTouch::Read } else { OnTouch::Wait };
        Arc::new(Access { on_touch, ..Access::clone(&self.access) })
    }

    pub async fn table(&self, fabric: &Fabric) -> Result<&PageTable, SourceFault> {
        let load = async || {
            let bytes = self.load(fabric, self.manifest.table.clone()).await?;
            PageTable::decode(&self.manifest, &bytes).map_err(|_| malformed())
        };
        self.table.get_or_try_init(load).await
    }

    pub async fn page(&self, fabric: &Fabric, place: &PageEntry) -> Result<Arc<Page>, SourceFault> {
        let load = async || {
            let page = Page::decode(&self.load(fabric, place.bytes.clone()).await?).ok();
            let page = page.filter(|page| page.count() == place.chunks.end - place.chunks.start);
            page.map(Arc::new).ok_or_else(malformed)
        };
        self.slot(place.chunks.start).get_or_try_init(load).await.cloned()
    }

    pub async fn selection(&self, fabric: &Fabric) -> Result<Selection, SourceFault> {
        let bytes = self.load(fabric, self.manifest.table.end..self.manifest.blob.bytes).await?;
        Selection::decode(&bytes).map_err(|_| malformed())
    }

    fn slot(&self, first: Chunk) -> Slot {
        let mut pages = self.pages.lock().unwrap();
        let known = pages.iter().rposition(|&(known, _)| known == first);
        let slot = known.and_then(|at| pages.remove(at)).map(|(_, slot)| slot).unwrap_or_default();
        if pages.len() == PAGES_KEPT {
            pages.pop_front();
        }
        pages.push_back((first, slot.clone()));
        slot
    }

    async fn load(&self, fabric: &Fabric, range: Range<u64>) -> Result<Vec<u8>, SourceFault> {
        if let Some(bytes) = &self.manifest.inline {
            let part = bytes.get(range.start as usize..range.end as usize);
            return part.map(<[u8]>::to_vec).ok_or_else(malformed);
        }
        let mut bytes = Vec::new();
        let blob = self.manifest.blob;
        let mut source = blob_store::load(fabric, blob, range, Priority::Urgent);
        match source.read_to_end(&mut bytes).await {
            Ok(_) => Ok(bytes),
            Err(error) => Err(SourceFault::OutOfReach(format!("the list of input files: {error}"))),
        }
    }
}

fn malformed() -> SourceFault {
    SourceFault::Fatal(Malformed.to_string())
}
