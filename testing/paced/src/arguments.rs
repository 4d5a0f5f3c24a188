//! The kernel's command line:
//! `MODEL DTYPE IMAGE_GB APERTURE|MAP SECONDS_PER_GB SPREAD RECORDS [FROM TO FACTOR]…`

use gridspan_model::workload::{Compute, Dtype, Hot, Image, Map};

/// The kernel's arguments.
#[derive(Debug, PartialEq)]
pub struct Arguments {
    pub model: String,
    pub image: Image,
    pub map: Option<Map>,
    pub compute: Compute,
    /// The file to which each finished chunk adds a [`crate::Record`].
    pub records: Option<String>,
}

const NO_RECORDS: &str = "-";

impl Arguments {
    pub fn to_words(&self) -> Vec<String> {
        let Self { model, image, map, compute, records } = self;
        let boxes = map.map_or(image.aperture.to_string(), |map| map.to_string());
        let numbers = [compute.node_seconds_per_gb, compute.spread];
        let hot = compute.hot.iter().flat_map(|hot| [hot.from, hot.to, hot.factor]);
        [model.clone(), image.dtype.as_str().to_owned(), image.gb.to_string(), boxes]
            .into_iter()
            .chain(numbers.map(|number| number.to_string()))
            .chain([records.as_deref().unwrap_or(NO_RECORDS).to_owned()])
            .chain(hot.map(|number| number.to_string()))
            .collect()
    }

    pub(crate) fn parse(words: impl Iterator<Item = String>) -> Result<Self, &'static str> {
        Self::from_words(&words.collect::<Vec<_>>()).ok_or("this is the kernel of `gridspan bench`")
    }

    fn from_words(words: &[String]) -> Option<Self> {
        let [model, dtype, gb, boxes, per_gb, spread, records, hot @ ..] = words else {
            return None;
        };
        let number = |word: &String| word.parse().ok();
        let dtype = Dtype::ALL.into_iter().find(|known| known.as_str() == dtype)?;
        let hot = hot.chunks(3).map(|words| {
            let [from, to, factor] = words else { return None };
            Some(Hot { from: number(from)?, to: number(to)?, factor: number(factor)? })
        });
        let (aperture, map) = match number(boxes) {
            Some(aperture) => (aperture, None),
            None => (1.0, Some(Map::parse(boxes).ok()?)),
        };
        Some(Self {
            model: model.clone(),
            image: Image { gb: number(gb)?, dtype, aperture },
            map,
            compute: Compute {
                node_seconds_per_gb: number(per_gb)?,
                spread: number(spread)?,
                hot: hot.collect::<Option<_>>()?,
            },
            records: (records != NO_RECORDS).then(|| records.clone()),
        })
    }
}
