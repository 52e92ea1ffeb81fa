//! Talking to the kernels, as their clients and as their operator.

use anyhow::Result;
use vatkeep_client::{Address, Admin, Client, Ref};
use vatkeep_kernel::admin::{Answer, Command, Status};
use vatkeep_wire::Token;

use crate::{Network, Slot};

impl Network {
    /// A new client, with a connection of its own, that knows every copy on this machine.
    pub fn client(&self, kernel: usize) -> Client {
        Client::new(&self.client_addresses(kernel))
    }

    pub fn client_addresses(&self, kernel: usize) -> Vec<Address> {
        self.copies_here(kernel).into_iter().map(|slot| self.addresses(slot).client.into()).collect()
    }

    pub fn admin(&self, slot: impl Into<Slot>) -> Admin {
        Admin::new(self.kernel_dir(slot).admin_socket())
    }

    /// The admin client of the copy that leads. With three copies, it waits for there to be one.
    pub async fn operator(&self, kernel: usize) -> Result<Admin> {
        Ok(self.admin(if self.copies() == 1 { kernel.into() } else { self.ready(kernel).await? }))
    }

    /// Asks the leader something that is safe to repeat, and asks again only if another copy has taken the lead.
    pub async fn ask_leader<T, Asked>(&self, kernel: usize, ask: impl Fn(Admin) -> Asked) -> Result<T>
    where
        Asked: Future<Output = Result<T, vatkeep_client::Error>>,
    {
        let mut asked = self.operator(kernel).await?;
        loop {
            let error = match ask(asked.clone()).await {
                Err(error) if error.retry => error,
                answer => return Ok(answer?),
            };
            let leader = self.operator(kernel).await?;
            if leader.socket() == asked.socket() {
                return Err(error.into());
            }
            asked = leader;
        }
    }

    pub async fn command(&self, kernel: usize, command: Command) -> Result<Answer> {
        Ok(self.operator(kernel).await?.kernel(command).await?)
    }

    pub async fn status(&self, kernel: usize) -> Result<Status> {
        self.ask_leader(kernel, |leader| async move { leader.status().await }).await
    }

    /// The operator's step after a restore, if that has suspended the kernel's URLs.
    pub async fn keep_urls(&self, kernel: usize) -> Result<()> {
        if self.status(kernel).await?.are_urls_suspended {
            self.ask_leader(kernel, |leader| async move { leader.kernel(Command::KeepUrls).await }).await?;
        }
        Ok(())
    }

    /// Returns the token of the vat's root. `args` is a JSON array.
    pub async fn deploy(
        &self,
        kernel: usize,
        vat: &str,
        module: &[u8],
        args: serde_json::Value,
    ) -> Result<Token> {
        let args = &args;
        Ok(self.ask_leader(kernel, |leader| async move { leader.deploy(vat, module, args).await }).await?.0)
    }

    /// Gives kernel `to` a first reference to the object behind `home`'s token.
    pub async fn introduce(&self, home: usize, token: Token, to: usize) -> Result<Token> {
        if home == to {
            return Ok(token);
        }
        let name = &self.ask_leader(home, |leader| async move { leader.share(Ref(token)).await }).await?;
        Ok(self.ask_leader(to, |leader| async move { leader.import(*name).await }).await?.0)
    }
}
