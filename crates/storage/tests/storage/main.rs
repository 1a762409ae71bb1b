//! The storage crate from outside: whole data directories on a real file system, and its decoders under fuzzing.

mod copies;
mod directory;
mod fetching;
mod fuzz;
mod machine;
mod samples;
mod shelf;
mod standing;
