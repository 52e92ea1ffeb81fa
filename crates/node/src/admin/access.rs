//! The operator's end of the admin port, and the file that says where that is and which keys it may show.

use std::{
    io,
    net::{IpAddr, Ipv4Addr},
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use rustls::{AlertDescription, ClientConfig};
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncReadExt, net::TcpStream, task::JoinSet, time::timeout};
use tokio_rustls::TlsConnector;
use vatkeep_api::admin::Socket;

use crate::{
    Key, PublicKey,
    config::check_address,
    connect::explain,
    files::{self, Mistake},
    shared::lock,
    tls,
};

/// A copy that has just started first asks the others who the operators are.
const PATIENCE: Duration = Duration::from_secs(10);

/// It holds nothing secret. Several files, one after another, are one.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Access {
    #[serde(rename = "kernel")]
    pub kernels: Vec<Reachable>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reachable {
    pub name: String,
    pub keys: Vec<PublicKey>,
    /// `HOST:PORT` of each copy's admin port.
    pub addresses: Vec<String>,
}

impl Access {
    pub fn new(name: String, keys: Vec<PublicKey>, addresses: Vec<String>) -> Result<Self> {
        let access = Self { kernels: vec![Reachable { name, keys, addresses }] };
        access.check().map_err(|mistake| anyhow::anyhow!(mistake.problem))?;
        Ok(access)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let access: Self = files::parse_toml(path, &text)?;
        access.check().map_err(|mistake| mistake.locate(path, &text))?;
        Ok(access)
    }

    fn check(&self) -> Result<(), Mistake> {
        for (index, Reachable { addresses, .. }) in self.kernels.iter().enumerate() {
            let mistake = |problem| Mistake::new(format!("kernel.{index}.addresses"), problem);
            addresses.first().ok_or_else(|| mistake("it needs at least one".into()))?;
            addresses.iter().try_for_each(|address| check_address(address)).map_err(mistake)?;
        }
        Ok(())
    }
}

/// Dials a kernel's copies, and keeps to the one that it has reached for as long as that answers.
pub struct Door {
    config: Arc<ClientConfig>,
    key: PublicKey,
    addresses: Vec<String>,
    reached: Mutex<Option<String>>,
}

/// A connection, and whether its copy knows of a leader.
type Greeted = (Box<dyn Socket>, bool);

impl Door {
    pub fn new(key: &Key, kernels_keys: &[PublicKey], addresses: Vec<String>) -> Self {
        Self {
            config: tls::as_operator(key, kernels_keys),
            key: key.public(),
            addresses,
            reached: None.into(),
        }
    }

    pub async fn open(&self) -> Result<Box<dyn Socket>, String> {
        let reached = lock(&self.reached).clone().filter(|_| self.addresses.len() > 1);
        if let Some(address) = reached
            && let Ok((socket, true)) = knock(self.config.clone(), &address).await
        {
            return Ok(socket);
        }
        let mut knocks = JoinSet::new();
        for address in self.addresses.clone() {
            let config = self.config.clone();
            knocks.spawn(async move { (knock(config, &address).await, address) });
        }
        let (mut failures, mut last_resort) = (Vec::new(), None);
        while let Some(Ok((greeted, address))) = knocks.join_next().await {
            match greeted {
                Ok((socket, true)) => {
                    *lock(&self.reached) = Some(address);
                    return Ok(socket);
                }
                Ok((socket, false)) => last_resort = last_resort.or(Some(socket)),
                Err(error) => failures.push(format!("{address}: {}", self.explain(&error))),
            }
        }
        last_resort.ok_or_else(|| failures.join("; "))
    }

    fn explain(&self, error: &io::Error) -> String {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::AlertReceived(AlertDescription::AccessDenied)) => {
                format!("{} is no operator's key there, or has been withdrawn", self.key)
            }
            Some(rustls::Error::InvalidCertificate(_)) => {
                "its key is not in the access file; after a rotation, get a new one from `vatkeep operator access`".into()
            }
            Some(_) => format!("it is not a kernel's admin port ({error})"),
            None => explain(error),
        }
    }
}

async fn knock(config: Arc<ClientConfig>, address: &str) -> io::Result<Greeted> {
    let greet = async {
        let socket = TcpStream::connect(address).await?;
        super::ports::prepare(&socket)?;
        let unused_name = IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
        let mut stream = TlsConnector::from(config).connect(unused_name, socket).await?;
        let knows_leader = stream.read_u8().await? != 0;
        Ok((Box::new(stream) as Box<dyn Socket>, knows_leader))
    };
    timeout(PATIENCE, greet).await.unwrap_or(Err(io::ErrorKind::TimedOut.into()))
}
