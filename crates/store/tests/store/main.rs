mod backup;
mod costs;
mod crashes;
mod damage;
mod model;
mod rows;
mod solo;
mod space;
