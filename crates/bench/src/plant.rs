pub fn difference(_: &vatkeep_local::Network, _: usize, _: usize) -> anyhow::Result<()> {
    anyhow::bail!("the kernel cannot plant a difference yet; pass --planted 0")
}
