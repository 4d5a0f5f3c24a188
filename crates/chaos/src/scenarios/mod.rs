use std::path::Path;
pub fn names() -> impl Iterator<Item=&'static str> + Send { [].into_iter() }
pub fn run(_: &Path, _: &str) -> crate::campaign::Outcome { unreachable!() }
