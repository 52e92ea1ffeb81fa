mod any_answer;
mod host;
mod ledger;
mod stories;
mod whole_life;
