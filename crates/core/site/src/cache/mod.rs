//! What a site knows of its cache: each disk has an [`Index`], and the site leader makes a
//! [`Directory`] of them for each job.

mod directory;
mod index;
mod staging;

pub use self::{
    directory::{Directory, Lookup},
    index::{Index, samples},
    staging::assign,
};
