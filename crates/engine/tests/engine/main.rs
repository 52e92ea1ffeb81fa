mod clients;
mod dialling;
mod full_disk;
mod gate;
mod support;
