mod dialling;
mod gate;
mod support;
