mod clients;
mod dialling;
mod gate;
mod support;
