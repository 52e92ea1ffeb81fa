mod backing_up;
mod operating;
mod random;
mod rejoining;
mod threads;
mod world;
