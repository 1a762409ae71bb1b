//! The options that jobs have gained since the first cluster version.
//!
//! Each is a constant here, named after its field of `JobSpec` in `types.proto`. A job keeps the ones that are set as
//! [`Tagged`](crate::Tagged) fields, so one that is left out changes neither its stored bytes nor its fingerprint.
//! Whoever reads an option supplies its default. `docs/internals/compatibility.md` has an example.

use crate::Tag;

pub struct JobOption<T> {
    pub tag: Tag<T>,
    /// The error completes the sentence "NAME must be". A string's check must bound its length.
    pub check: fn(&T) -> Result<(), &'static str>,
}
