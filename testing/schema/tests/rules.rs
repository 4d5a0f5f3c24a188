//! Each way of breaking an earlier release is caught, and each way of growing is allowed.
#![allow(dead_code)]

use gridspan_model::codec;
use gridspan_schema::{Group, Growth};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

fn group<T: Serialize + DeserializeOwned + 'static>(growth: Growth) -> Group {
    let mut group = Group::new(growth);
    let decode = |bytes: &[u8]| codec::decode(bytes).map_err(|error| error.to_string());
    group.add::<Vec<Option<T>>>("root", codec::encode, decode);
    group
}

#[derive(Serialize, Deserialize)]
struct Range {
    first: u64,
    count: u64,
}

#[derive(Serialize, Deserialize)]
enum Order {
    Stop,
    Run(Range),
}

/// Demands an objection with these words to the new type, or with none that there is no objection.
macro_rules! change {
    ($old:ty, $growth:ident, $words:expr, $kind:ident $body:tt) => {{
        #[derive(Serialize, Deserialize)]
        $kind New $body
        let old = group::<$old>(Growth::$growth).record().to_string().parse().unwrap();
        let objections = group::<New>(Growth::$growth).objections(&old).join("\n");
        assert!(objections.contains($words) && objections.is_empty() == $words.is_empty(), "{objections}");
    }};
}

#[test]
fn fields_and_variants_may_be_added_at_the_end() {
    change!(Range, Fixed, "", struct { first: u64, count: u64 });
    change!(Range, Free, "", struct { first: u64, count: u64, #[serde(default)] step: u64 });
    change!(Order, Free, "", enum { Stop, Run(Range), Pause });
}

#[test]
fn every_other_change_is_caught() {
    change!(Range, Free, "serde(default)", struct { first: u64, count: u64, step: u64 });
    change!(Range, Free, "no longer number 0", struct { count: u64, first: u64 });
    change!(Range, Free, "no longer number 1", struct { first: u64 });
    change!(Range, Free, "no longer number 1", struct { first: u64, end: u64 });
    change!(Range, Free, "was `u64`, and is `i64`", struct { first: u64, count: i64 });
    change!(Order, Free, "no longer number 1", enum { Stop, Pause, Run(Range) });
    change!(Order, Free, "Run: it was", enum { Stop, Run(Range, bool) });
    change!(Range, Fixed, "no field may", struct { first: u64, count: u64, #[serde(default)] step: u8 });
}

#[test]
#[should_panic(expected = "does not read what it writes")]
fn a_field_that_is_sometimes_left_out_is_caught() {
    #[derive(Serialize, Deserialize)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first: Option<u64>,
        #[serde(default)]
        count: u64,
    }
    group::<Sparse>(Growth::Free);
}
