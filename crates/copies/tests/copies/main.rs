mod backing_up;
mod health;
mod operating;
mod random;
mod rejoining;
mod repairing;
mod threads;
mod world;
