//! The network file: machines, kernels, hubs, banks, vats, and who starts with which reference. It holds nothing secret.
//!
//! A file that loads is whole: every name in it refers to something, no two processes share a port, and its vats
//! and references can be made in some order.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use vatkeep_node::files::{self, Mistake};
use vatkeep_node::{ClientTls, Config, Copies, Member, PublicKey, Roster};
use vatkeep_wire::KernelId;

use super::arguments::Arguments;
use super::scheme::{Bank, Hub, MANDATE_REFERENCE};
use crate::layout::NEEDS_COPIES;
use crate::place::{DEFAULT_PORT, PORTS, Place};

const VERSION: u32 = 1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    version: u32,
    /// Each machine's host name or IP address.
    #[serde(default)]
    machines: BTreeMap<String, String>,
    /// With none, the file leaves the roster and the config as they are.
    #[serde(default, rename = "kernel")]
    pub kernels: Vec<Kernel>,
    #[serde(default, rename = "hub")]
    pub hubs: Vec<Hub>,
    #[serde(default, rename = "bank")]
    pub banks: Vec<Bank>,
    #[serde(default, rename = "vat")]
    pub vats: Vec<Vat>,
    #[serde(default, rename = "reference")]
    pub references: Vec<Reference>,
    /// The kernels that it may name: its own, and those of a roster that it does not speak for.
    #[serde(skip)]
    pub members: BTreeMap<String, KernelId>,
    /// It was read away from any roster.
    #[serde(skip)]
    may_name_any: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kernel {
    pub name: String,
    pub id: KernelId,
    pub keys: Vec<PublicKey>,
    /// The machine of each copy.
    pub machines: Vec<String>,
    pub copies: Option<usize>,
    /// The number of each copy, which is not used again once its copy has been replaced.
    numbers: Option<Vec<u64>>,
    port: Option<u16>,
    pub client_tls: Option<ClientTls>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vat {
    pub kernel: String,
    pub name: String,
    pub module: String,
    #[serde(default)]
    pub args: Arguments,
    /// `KERNEL/VAT`.
    pub directory: Option<String>,
    /// For a ledger: how much each member may pay in, net.
    pub accept: Option<u64>,
    /// For an escrow.
    #[serde(default)]
    pub pay_by_name: bool,
    /// As its hub says.
    #[serde(skip)]
    pub admit_members: bool,
    /// The key of the hub or the bank that it is a part of, unless the file lists it.
    #[serde(skip)]
    pub entry: Option<String>,
}

/// A vat's root, or what one of its methods returns, and the kernels that start with it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    pub name: String,
    pub kernel: String,
    pub vat: String,
    pub method: Option<String>,
    #[serde(default)]
    pub args: Arguments,
    #[serde(default)]
    pub to: Vec<String>,
}

pub fn require(holds: bool, key: String, problem: impl Into<String>) -> Result<(), Mistake> {
    if holds { Ok(()) } else { Err(Mistake::new(key, problem)) }
}

impl NetworkFile {
    /// `others` gives the members that the file need not list, by whether it lists any.
    pub fn load(path: &Path, others: impl FnOnce(bool) -> Result<Option<Roster>>) -> Result<Self> {
        let text = files::read_text(path)?;
        let mut file: Self = files::parse_toml(path, &text)?;
        let others = others(!file.kernels.is_empty())?;
        file.may_name_any = others.is_none();
        file.members.extend(others.into_iter().flat_map(|it| it.members).map(|it| (it.name, it.id)));
        // A member that the file lists goes by its name there.
        let listed = BTreeSet::from_iter(file.kernels.iter().map(|it| it.id));
        file.members.retain(|_, id| !listed.contains(id));
        file.members.extend(file.kernels.iter().map(|it| (it.name.clone(), it.id)));
        file.add_vats_of_scheme();
        file.check().map_err(|mistake| mistake.locate(path, &text))?;
        Ok(file)
    }

    /// Copies that share a machine take its ports in turn.
    fn places(&self, kernel: &Kernel) -> Vec<Place> {
        let place = |(copy, machine): (usize, &String)| {
            let before = kernel.machines[..copy].iter().filter(|other| *other == machine).count() as u16;
            let port = kernel.port.unwrap_or(DEFAULT_PORT) + PORTS * before;
            Place::new(&self.machines[machine], port).expect("hosts and ports are checked first")
        };
        kernel.machines.iter().enumerate().map(place).collect()
    }

    /// The address of the directory at which a vat is enrolled.
    pub fn directory_of(&self, vat: &Vat) -> Option<String> {
        let directory = self.directories_for(vat).next()?;
        Some(format!("{}/{}", self.members.get(&directory.kernel)?, directory.name))
    }

    fn directories_for<'a>(&'a self, vat: &'a Vat) -> impl Iterator<Item = &'a Vat> {
        self.vats.iter().filter(move |it| match &vat.directory {
            Some(named) => named.split_once('/') == Some((&it.kernel, &it.name)),
            None => vat.is_party() && it.module == "example:directory",
        })
    }

    pub fn spans_machines(&self) -> bool {
        let hosts = self.kernels.iter().flat_map(|kernel| self.places(kernel)).map(|place| place.host);
        hosts.collect::<BTreeSet<_>>().len() > 1
    }

    pub fn roster(&self) -> Roster {
        let member = |kernel: &Kernel| Member {
            id: kernel.id,
            name: kernel.name.clone(),
            keys: kernel.keys.clone(),
            addresses: self.places(kernel).iter().map(Place::to_string).collect(),
        };
        Roster::new(self.kernels.iter().map(member).collect())
    }

    /// `config`, with what the file says of one copy of `kernel`. The rest is its operator's, and is kept. So is an
    /// address for clients that does not follow from where the kernel has been, by `config` and the roster `before`.
    pub fn configure(
        &self,
        kernel: &Kernel,
        this: u64,
        config: &Config,
        before: Option<&Roster>,
    ) -> Option<Config> {
        let tls = kernel.client_tls.is_some();
        let copies: Vec<_> = kernel.numbers().into_iter().zip(self.places(kernel)).collect();
        let (_, place) = copies.iter().find(|(number, _)| *number == this)?;
        let earlier = config.copies.iter().flat_map(|copies| &copies.members);
        let listed =
            before.and_then(|roster| roster.member(config.id)).into_iter().flat_map(|it| &it.addresses);
        let places = Vec::from_iter(
            (earlier.clone().filter_map(Place::of_copy))
                .chain(listed.filter_map(|address| address.parse().ok()))
                .chain(self.places(kernel)),
        );
        let is_by_hand = |url: &String| !places.iter().any(|place| place.gives_client_url(url));
        let member = |(number, place): &(u64, Place)| {
            let mut member = place.copy(*number, tls);
            if let Some(kept) = earlier.clone().find(|it| it.number == *number && is_by_hand(&it.client_url))
            {
                member.client_url.clone_from(&kept.client_url);
            }
            member
        };
        let members = copies.iter().map(member).collect();
        let kept_url = config.client_url.clone().filter(is_by_hand);
        Some(Config {
            name: kernel.name.clone(),
            peer_listen: place.listen_for_peers(),
            client_listen: place.listen_for_clients(tls),
            client_url: kept_url.or_else(|| tls.then(|| place.client_url(tls))),
            client_tls: kernel.client_tls.clone(),
            copies: (copies.len() > 1).then_some(Copies::new(
                this,
                place.listen_for_copies(),
                members,
                config.copies.as_ref(),
            )),
            ..config.clone()
        })
    }

    fn check(&self) -> Result<(), Mistake> {
        require(self.version == VERSION, "version".into(), format!("this program reads version {VERSION}"))?;
        for (machine, host) in &self.machines {
            let problem = "must be a host name or IP address, with no port";
            require(Place::new(host, DEFAULT_PORT).is_ok(), format!("machines.{machine}"), problem)?;
        }
        for (index, kernel) in self.kernels.iter().enumerate() {
            let key = |key: &str| format!("kernel.{index}.{key}");
            require(
                (1..=4).contains(&kernel.machines.len()),
                key("machines"),
                "list one for each of 1 to 4 copies",
            )?;
            for machine in &kernel.machines {
                require(
                    self.machines.contains_key(machine),
                    key("machines"),
                    format!("{machine:?} is not under [machines]"),
                )?;
            }
            let fits = (1..=u16::MAX - kernel.machines.len().max(3) as u16 * PORTS)
                .contains(&kernel.port.unwrap_or(DEFAULT_PORT));
            require(fits, key("port"), "must leave room for the ports after it, and cannot be 0")?;
            let distinct: BTreeSet<_> = kernel.numbers().into_iter().filter(|number| *number > 0).collect();
            let numbered = [distinct.len(), kernel.numbers().len()] == [kernel.machines.len(); 2];
            require(numbered, key("numbers"), "each copy needs a number of its own, from 1")?;
        }
        self.check_places()?;
        let in_this_file =
            |mistake: Mistake| Mistake::new(mistake.key.replacen("member", "kernel", 1), mistake.problem);
        if !self.kernels.is_empty() {
            self.roster().check().map_err(in_this_file)?;
        }
        self.check_scheme()?;
        self.check_names()?;
        self.check_order()
    }

    fn check_places(&self) -> Result<(), Mistake> {
        let (spans, mut taken) = (self.spans_machines(), BTreeMap::new());
        for (index, kernel) in self.kernels.iter().enumerate() {
            let key = |key: &str| format!("kernel.{index}.{key}");
            let listed = kernel.machines.len();
            // Under governors a file lists only its own kernel, so one address beyond loopback is enough.
            let places = self.places(kernel);
            let spans = spans || kernel.copies.is_none() && !places.iter().all(Place::is_loopback);
            let copies = kernel.copies.unwrap_or(if spans { listed.max(3) } else { listed });
            require((1..=4).contains(&copies), key("copies"), "a kernel has 1 to 4 copies")?;
            let problem = match kernel.copies {
                None if listed == 2 => {
                    "a pair serves nothing while either copy is away; list three machines, or write `copies = 2`".into()
                }
                None => format!("{NEEDS_COPIES}; list three machines, or write `copies = 1`"),
                Some(_) => format!("list one machine for each of its {copies} copies"),
            };
            require(listed == copies, key("machines"), problem)?;

            let hosts: BTreeSet<_> = places.iter().map(|place| &place.host).collect();
            require(
                !spans || hosts.len() == copies,
                key("machines"),
                "each copy needs a machine of its own",
            )?;
            for Place { host, port } in places {
                for port in port..port + PORTS {
                    if let Some(other) = taken.insert((host.clone(), port), &kernel.name) {
                        let problem =
                            format!("{other} also uses {host}:{port}; each copy takes three ports in a row");
                        return Err(Mistake::new(key("port"), problem));
                    }
                }
            }
        }
        Ok(())
    }

    pub fn check_member(&self, kernel: &String, key: String) -> Result<(), Mistake> {
        require(
            self.may_name_any || self.members.contains_key(kernel),
            key,
            format!("there is no kernel {kernel:?}"),
        )
    }

    fn check_names(&self) -> Result<(), Mistake> {
        let known = |kernel: &String, key: String| self.check_member(kernel, key);
        let all_vats = BTreeSet::from_iter(self.vats.iter().map(|it| Some((&*it.kernel, &*it.name))));
        let examples = self.vats.iter().filter(|it| it.module == "example:directory").count();
        let mut vats = BTreeSet::new();
        for (index, vat) in self.vats.iter().enumerate() {
            known(&vat.kernel, format!("vat.{index}.kernel"))?;
            require(
                vats.insert((&vat.kernel, &vat.name)),
                format!("vat.{index}.name"),
                "its kernel has another vat of this name",
            )?;
            let key = |key: &str| vat.entry.clone().unwrap_or_else(|| format!("vat.{index}.{key}"));
            let directories = match &vat.directory {
                Some(named) => usize::from(all_vats.contains(&named.split_once('/'))),
                None => examples * usize::from(vat.is_party()),
            };
            require(
                directories < 2,
                key("name"),
                format!("the file has several directories, so give the vat {} a `directory`", vat.name),
            )?;
            let problem = "must be KERNEL/VAT, and name a vat of this file";
            require(directories == 1 || vat.directory.is_none(), key("directory"), problem)?;
        }
        let mut names = BTreeSet::new();
        for (index, reference) in self.references.iter().enumerate() {
            let Reference { name, kernel, vat, .. } = reference;
            let key = |key: &str| format!("reference.{index}.{key}");
            // It becomes a file's name.
            let plain = (1..=64).contains(&name.len())
                && name.chars().all(|c| c.is_alphanumeric() || "-_".contains(c));
            require(plain, key("name"), "must be 1 to 64 letters, digits, - and _")?;
            let fresh =
                names.insert(name) && reference.holders().all(|holder| !vats.contains(&(holder, name)));
            require(
                fresh,
                key("name"),
                "another reference, or a vat that shares a kernel with it, has this name",
            )?;
            let is_free = name != MANDATE_REFERENCE || self.banks.is_empty();
            require(is_free, key("name"), "a bank's mandate has this name")?;
            known(kernel, key("kernel"))?;
            require(vats.contains(&(kernel, vat)), key("vat"), format!("{kernel} has no vat {vat:?}"))?;
            require(
                reference.method.is_some() || reference.args.is_empty(),
                key("args"),
                "needs a `method`",
            )?;
            reference.to.iter().try_for_each(|taker| known(taker, key("to")))?;
        }
        Ok(())
    }

    fn check_order(&self) -> Result<(), Mistake> {
        struct Step<'a> {
            key: String,
            kernel: &'a str,
            needs: Vec<&'a str>,
            gives: Vec<(&'a str, &'a str)>,
        }
        let vats = self.vats.iter().enumerate().map(|(index, it)| Step {
            key: format!("vat.{index}.args"),
            kernel: &it.kernel,
            needs: it.args.names(),
            gives: vec![(&it.kernel, &it.name)],
        });
        let references = self.references.iter().enumerate().map(|(index, it)| Step {
            key: format!("reference.{index}.args"),
            kernel: &it.kernel,
            needs: [it.args.names(), vec![&it.vat]].concat(),
            gives: it.holders().map(|holder| (holder.as_str(), it.name.as_str())).collect(),
        });
        let mut steps: Vec<Step> = vats.chain(references).collect();
        let all: BTreeSet<_> = steps.iter().flat_map(|step| step.gives.clone()).collect();
        for Step { key, kernel, needs, .. } in &steps {
            for name in needs {
                let problem = format!("{name:?} is neither a vat of {kernel} nor a reference given to it");
                require(all.contains(&(*kernel, *name)), key.clone(), problem)?;
            }
        }
        let mut made = BTreeSet::new();
        while let Some(first) = steps.first().map(|step| step.key.clone()) {
            let is_ready =
                |step: &mut Step| step.needs.iter().all(|name| made.contains(&(step.kernel, *name)));
            let ready: Vec<_> = steps.extract_if(.., is_ready).collect();
            require(
                !ready.is_empty(),
                first,
                "needs references that wait for each other, so none can be made first",
            )?;
            made.extend(ready.into_iter().flat_map(|step| step.gives));
        }
        Ok(())
    }
}

impl Kernel {
    pub fn numbers(&self) -> Vec<u64> {
        self.numbers.clone().unwrap_or_else(|| (1..=self.machines.len() as u64).collect())
    }
}

impl Vat {
    pub fn is_shipped(&self) -> bool {
        self.module.starts_with("example:")
    }

    pub fn is_party(&self) -> bool {
        matches!(&*self.module, "example:escrow" | "example:ledger")
    }
}

impl Reference {
    pub fn holders(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.kernel).chain(&self.to)
    }
}
