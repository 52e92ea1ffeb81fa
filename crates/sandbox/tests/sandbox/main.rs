//! The sandbox against modules written by hand, most of them hostile.

mod cache;
mod limits;
mod replies;
mod reset;
mod rewriting;
mod seals;
mod support;
mod wrong_modules;
