//! `vatkeep-lab sim` alone, which builds in a fraction of the time because it leaves out the sandbox.

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: vatkeep_sim::Args,
}

fn main() -> anyhow::Result<()> {
    vatkeep_sim::run(<Command as clap::Parser>::parse().args)
}
