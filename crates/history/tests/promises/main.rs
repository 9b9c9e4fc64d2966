//! What a history promises, checked against an independent record of every version.

mod cells;
mod checkpoints;
mod collection;
mod counts;
mod dates;
mod faults;
mod follower;
mod forgery;
mod interruptions;
mod jobs;
mod lag;
mod log;
mod mend;
mod model;
mod present;
mod proof;
mod pushed;
mod scale;
mod time;
mod witnesses;
mod world;
