//! The sequencer, through its public interface and on pages made by hand.

mod scheduling;
mod validation;
mod world;
