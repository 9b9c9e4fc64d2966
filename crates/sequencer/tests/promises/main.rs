//! The sequencer, through its public interface and on pages made by hand.

mod rows;
mod scheduling;
mod validation;
mod world;
