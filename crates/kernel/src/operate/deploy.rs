//! Deploying and upgrading vats. Either is one crank on the new code, and changes nothing unless that commits.

use std::rc::Rc;

use vatkeep_abi::CodeId;
use vatkeep_wire::Token;

use super::{Answered, describe_arguments, old_code, rebuild, refuse, routine};
use crate::{
    ClientValue, Kernel, Refusal,
    admin::{AdminError, Answer, SEND_THE_MODULE},
    clients::{ClientStep, check_size},
    history::Past,
    state::{Message, VatId, VatRow},
    vats::Cause,
};

const MAX_MODULE_BYTES: usize = 8 << 20;
const MAX_NAME_BYTES: usize = 64;

/// The rows of a vat's `installs`. One that was deployed before row format 4 never has the first.
pub(super) const DEPLOYED: u8 = 0;
pub(super) const UPGRADED: u8 = 1;
pub(super) const ADOPTED: u8 = 2;
/// What is known of [code from before 0.5](super::old_code).
pub(super) const OLD_CODE: u8 = 3;
/// The URLs that its root had before the present one. They are filled in order, and reused once they are forgotten.
const EARLIER_URLS: std::ops::RangeInclusive<u8> = 16..=u8::MAX;
/// An empty CBOR array.
const NO_ARGUMENTS: &[u8] = &[0x80];

pub(super) fn code_id(module: &[u8]) -> CodeId {
    CodeId(*blake3::hash(module).as_bytes())
}

/// All that the kernel reads in a module's bytes.
pub(super) struct Traits {
    id: CodeId,
    kind: [bool; 2],
    is_old: bool,
    routine: String,
}

impl Traits {
    fn of(module: &[u8]) -> Rc<Self> {
        Rc::new(Self {
            id: code_id(module),
            kind: rebuild::kind_of(module),
            is_old: old_code::is_old(module),
            routine: routine::listed_in(module).into(),
        })
    }
}

impl Kernel {
    pub(super) fn deploy(
        &mut self,
        name: &str,
        module: &[u8],
        args: &ClientValue,
    ) -> Result<Token, AdminError> {
        self.deploy_as(name, Traits::of(module), module, args)
    }

    /// Code that is loaded has passed every check of its bytes, and is stored.
    pub(super) fn deploy_again(
        &mut self,
        name: &str,
        code: [u8; 32],
        args: &ClientValue,
    ) -> Result<Token, AdminError> {
        let known = self.operator.last_traits.clone().filter(|traits| traits.id.0 == code);
        match known.filter(|traits| self.with_vats(|vats| vats.has_loaded(traits.id))) {
            Some(traits) => self.deploy_as(name, traits, &[], args),
            None => refuse(SEND_THE_MODULE),
        }
    }

    fn deploy_as(
        &mut self,
        name: &str,
        traits: Rc<Traits>,
        module: &[u8],
        args: &ClientValue,
    ) -> Result<Token, AdminError> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.chars().all(allowed) {
            return refuse(format!(
                "a vat's name has 1 to {MAX_NAME_BYTES} letters, digits, dashes, underscores or dots"
            ));
        }
        if let Some(&vat) = self.vats.by_name.get(name) {
            if self.vats.code_of(vat) != traits.id {
                return refuse(format!(
                    "vat {name:?} exists with other code; upgrade it, or choose another name"
                ));
            }
            let first = if self.is_of_an_earlier_release(vat) { ADOPTED } else { DEPLOYED };
            return match (
                self.has_other_arguments(vat, first, args)?,
                self.has_other_arguments(vat, UPGRADED, args)?,
            ) {
                (Some(false), _) | (_, Some(false)) => Ok(self.root_url(vat)),
                (Some(true), _) => refuse(format!(
                    "vat {name:?} was deployed with other arguments, so these were not used; leave them out, \
                     and give it what has changed by one of its methods or an upgrade"
                )),
                (None, _) => refuse(format!(
                    "vat {name:?} was deployed by a release that did not record its arguments, so these were not \
                     used; leave them out or, if a network file has always given them, apply it with --adopt"
                )),
            };
        }
        self.operator.check_not_withdrawn(module)?;
        let vat = self.with_vats(|vats| vats.add_vat(name));
        if let Err(error) = self.install(vat, traits.id, module, args, |args| Cause::Start { args }) {
            self.with_vats(|vats| vats.remove_last_vat());
            return Err(error);
        }
        self.record_install(format!("deploy vat {name} with"), vat, args)?;
        self.note_arguments(vat, DEPLOYED, args)?;
        self.note_code(vat, traits);
        Ok(self.root_url(vat))
    }

    pub(super) fn upgrade(&mut self, name: &str, module: &[u8], args: &ClientValue) -> Answered {
        let vat = self.vat_named(name)?;
        self.operator.check_not_withdrawn(module)?;
        let traits = Traits::of(module);
        let is_other_code = self.vats.code_of(vat) != traits.id;
        if is_other_code || self.has_other_arguments(vat, UPGRADED, args)? != Some(false) {
            self.install(vat, traits.id, module, args, |args| Cause::Upgrade { args })?;
            self.note_arguments(vat, UPGRADED, args)?;
            self.record_install(format!("upgrade vat {name} to"), vat, args)?;
        }
        // Also for the same module, since a kernel of version 0.4 may have installed it, and offered nothing.
        self.with_vats(|vats| vats.offer_open_calls(vat));
        if is_other_code {
            self.note_code(vat, traits);
        } else if self.operator.is_restored_on_old_code(Past::new(&self.history), vat) {
            self.note_code(vat, traits);
            self.record_action(format!("keep the code of vat {name} after a restore"));
        }
        Ok(Answer::Done)
    }

    fn record_install(&mut self, what: String, vat: VatId, args: &ClientValue) -> Result<(), AdminError> {
        let args = describe_arguments(&ClientStep::of(self).client_message(args.clone())?);
        self.record_action(format!("{what} code {} and {args}", hex::encode(self.vats.code_of(vat).0)));
        Ok(())
    }

    pub(super) fn is_of_an_earlier_release(&mut self, vat: VatId) -> bool {
        self.operator.db.installs.get(&(vat, DEPLOYED)).is_none()
    }

    pub(super) fn adopt_arguments(&mut self, name: &str, args: &ClientValue) -> Answered {
        let vat = self.vat_named(name)?;
        if self.is_of_an_earlier_release(vat) && self.operator.db.installs.get(&(vat, ADOPTED)).is_none() {
            self.note_arguments(vat, ADOPTED, args)?;
            self.record_action(format!("adopt the arguments of vat {name}"));
        }
        Ok(Answer::Done)
    }

    /// A reference counts by its object, whatever URL named it.
    pub(super) fn hash_arguments(&mut self, args: &ClientValue) -> Result<[u8; 32], AdminError> {
        let message = postcard::to_stdvec(&ClientStep::of(self).client_message(args.clone())?)
            .expect("a message is a row");
        Ok(*blake3::hash(&message).as_bytes())
    }

    /// The same for every spelling of the arguments, such as another order of their fields.
    fn hash_meaning(&mut self, args: &ClientValue) -> Result<[u8; 32], AdminError> {
        let slots = ClientStep::of(self).client_message(args.clone())?.slots;
        let stand_in = |slot| {
            let hash = blake3::hash(&postcard::to_stdvec(slot).expect("a slot is a row"));
            Token(*hash.as_bytes().first_chunk().expect("a token is no longer than a hash"))
        };
        let value = ClientValue { body: args.body.clone(), refs: slots.iter().map(stand_in).collect() };
        match crate::clients::spelling::canonical(&value) {
            Some(canonical) => Ok(blake3::hash(&canonical.body).into()),
            None => self.hash_arguments(args),
        }
    }

    fn note_arguments(&mut self, vat: VatId, which: u8, args: &ClientValue) -> Result<(), AdminError> {
        let hash = self.hash_meaning(args)?;
        self.operator.db.installs.put((vat, which), hash);
        Ok(())
    }

    /// Whether a command gives arguments that are not those recorded, if any were.
    fn has_other_arguments(
        &mut self,
        vat: VatId,
        which: u8,
        args: &ClientValue,
    ) -> Result<Option<bool>, AdminError> {
        if args.body == NO_ARGUMENTS {
            return Ok(Some(false));
        }
        // Releases up to 0.6 hashed them as they were spelt.
        let hashes = [self.hash_meaning(args)?, self.hash_arguments(args)?];
        Ok(self.operator.db.installs.get(&(vat, which)).map(|recorded| !hashes.contains(recorded)))
    }

    /// Runs the first crank of `module`, and makes it the vat's code if that commits.
    fn install(
        &mut self,
        vat: VatId,
        id: CodeId,
        module: &[u8],
        args: &ClientValue,
        cause: fn(&Message) -> Cause<'_>,
    ) -> Result<(), AdminError> {
        if module.len() > MAX_MODULE_BYTES {
            return refuse(format!("the module has {} bytes; the limit is {MAX_MODULE_BYTES}", module.len()));
        }
        check_size(args)?;
        let args = ClientStep::of(self).client_message(args.clone())?;
        self.with_vats(|vats| vats.install(vat, id, module, cause(&args)))
    }

    pub(super) fn root_url(&mut self, vat: VatId) -> Token {
        let VatRow { url, root, .. } = self.vats[vat].row;
        if url == Token::default() || ClientStep::of(self).url(url).is_err() {
            if url != Token::default() {
                let mut row = [0; 32];
                row[..url.0.len()].copy_from_slice(&url.0);
                let free = self.earlier_urls(vat).iter().take_while(|url| url.is_some()).count();
                self.operator.db.installs.put((vat, EARLIER_URLS.start().saturating_add(free as u8)), row);
            }
            let url = ClientStep::of(self).new_url(root.into(), true);
            self.with_vats(|vats| vats.vat_mut(vat).row.url = url);
        }
        self.vats[vat].row.url
    }

    /// An earlier URL of the root, for as long as a key may have been used at any.
    pub(super) fn revoked_root_url(&mut self, vat: VatId) -> Option<Token> {
        self.earlier_urls(vat).into_iter().flatten().next()
    }

    /// Each row's URL, unless its revocation has been forgotten.
    fn earlier_urls(&mut self, vat: VatId) -> Vec<Option<Token>> {
        let rows = EARLIER_URLS.map_while(|row| {
            let url = Token(*self.operator.db.installs.get(&(vat, row))?.first_chunk()?);
            Some((ClientStep::of(self).url(url) == Err(Refusal::UrlRevoked)).then_some(url))
        });
        rows.collect()
    }

    fn note_code(&mut self, vat: VatId, traits: Rc<Traits>) {
        self.operator.note_kind(vat, traits.kind);
        self.clients.has_drawn_deeds.set(false);
        self.offer_lost_urls();
        self.operator.note_code(Past::new(&self.history), vat, traits.is_old);
        self.operator.note_routine(self.vats[vat].row.root, &traits.routine);
        self.operator.last_traits = Some(traits);
        self.with_vats(|vats| vats.unpark_changed(vat));
    }
}
