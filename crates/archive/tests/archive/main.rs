//! The archive through its public interface, with tiny sizes, against a map.

mod copies;
mod damage;
mod disk;
mod encoding;
mod faults;
mod model;
mod offline;
mod range_holds;
mod replica;
mod sparse;
mod threads;
