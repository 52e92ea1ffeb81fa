//! Finding a message in what was posted, and the references by which one message names another.

use crate::{
    refusal::{Refusal, Result},
    transfer::NOT_PROVIDED,
    values::{self, Day, day, field, identifier},
    xml::{Element, ISO, SPACE, Writer},
};

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Kind {
    Payment,
    Return,
    Status,
    Inquiry,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Payment, Self::Status, Self::Inquiry, Self::Return];

    /// Its version, its body's element, and that of a transaction.
    fn names(self) -> [&'static str; 3] {
        match self {
            Self::Payment => ["pacs.008.001.08", "FIToFICstmrCdtTrf", "CdtTrfTxInf"],
            Self::Return => ["pacs.004.001.10", "PmtRtr", "TxInf"],
            Self::Status => ["pacs.002.001.10", "FIToFIPmtStsRpt", "TxInfAndSts"],
            Self::Inquiry => ["pacs.028.001.03", "FIToFIPmtStsReq", "TxInf"],
        }
    }

    pub fn version(self) -> &'static str {
        self.names()[0]
    }

    /// `group` ends the header.
    pub fn write(
        self,
        (id, at): (&str, u64),
        group: impl FnOnce(&mut Writer),
        transaction: impl FnOnce(&mut Writer),
    ) -> String {
        let [version, body, name] = self.names();
        Writer::document(version, body, |out| {
            write_header(out, id, at, group);
            out.nest(name, transaction);
        })
    }
}

pub fn write_header(out: &mut Writer, id: &str, at: u64, rest: impl FnOnce(&mut Writer)) {
    out.nest("GrpHdr", |out| {
        out.leaf("MsgId", id);
        out.leaf("CreDtTm", &values::show_time(at));
        rest(out);
    });
}

/// For a message that may be written again.
pub fn lasting_id(parts: &[&str]) -> String {
    blake3::hash(parts.join("\0").as_bytes()).to_hex()[..32].to_owned()
}

#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub kind: Kind,
    pub document: &'a Element,
    pub body: &'a Element,
    pub group: &'a Element,
}

fn gather<'a>(element: &'a Element, name: &str, found: &mut Vec<&'a Element>) {
    for child in &element.children {
        match &child.name[..] {
            same if same == name => found.push(child),
            "Document" | "AppHdr" => {}
            _ => gather(child, name, found),
        }
    }
}

fn only<'a>(wrapper: &'a Element, name: &str) -> Result<Option<&'a Element>> {
    let mut found = Vec::new();
    gather(wrapper, name, &mut found);
    match found[..] {
        [_, _, ..] => Err(Refusal::malformed(format!("it has several of `{name}`; put each in a `Message`"))),
        _ => Ok(found.pop()),
    }
}

/// Only supplementary data may be in another namespace.
fn check_namespace(element: &Element) -> Result<()> {
    element.children.iter().filter(|_| element.name != "Envlp").try_for_each(|child| {
        match child.namespace == element.namespace {
            true => check_namespace(child),
            false => Err(Refusal::malformed(format!("`{}` is not in its document's namespace", child.name))),
        }
    })
}

/// A core that looks for a page's messages at any depth would take it for one.
fn has_false_message(element: &Element) -> bool {
    element.children.iter().any(|it| it.name == "Message" || has_false_message(it))
}

impl<'a> Message<'a> {
    /// Whatever wraps it is passed over. A business header must agree with it, and goes no further.
    pub fn within(wrapper: &'a Element) -> Result<Self> {
        let document =
            only(wrapper, "Document")?.ok_or_else(|| Refusal::malformed("it has no `Document`"))?;
        let version = document.namespace.strip_prefix(ISO);
        let Some(kind) = Kind::ALL.into_iter().find(|it| Some(it.version()) == version) else {
            let (known, other) = (Kind::ALL.map(Kind::version).join(", "), &document.namespace);
            return Err(Refusal::malformed(format!("`{other:.80}` is not one of ISO's {known}")));
        };
        check_namespace(document)?;
        if has_false_message(document) {
            return Err(Refusal::malformed("no element within a `Document` may be named `Message`"));
        }
        let (body, header) = (document.need(kind.names()[1])?, only(wrapper, "AppHdr")?);
        if let Some(header) = header {
            field(header, "MsgDefIdr", kind.version(), |it| (it == kind.version()).then_some(()))?;
            field(header, "CpyDplct", "DUPL, since a copy orders nothing", |it| {
                (it == "DUPL").then_some(())
            })?;
        }
        Ok(Self { kind, document, body, group: body.need("GrpHdr")? })
    }

    pub fn id(&self) -> Option<String> {
        identifier(self.group, "MsgId").ok()?
    }

    pub fn transaction(&self) -> Result<Option<&'a Element>> {
        let name = self.kind.names()[2];
        self.body.find(name).map_err(|_| Refusal::unfit("AM18", format!("a message may have one `{name}`")))
    }

    /// What it says of the message that it is about.
    pub fn original(&self) -> Result<References> {
        let (nothing, transaction) = (Element::default(), self.transaction()?);
        let transaction = transaction.unwrap_or(&nothing);
        let groups = [
            transaction.find("OrgnlGrpInf")?,
            self.body.find("OrgnlGrpInf")?,
            self.body.find("OrgnlGrpInfAndSts")?,
        ];
        let group = groups.into_iter().flatten().next().unwrap_or(&nothing);
        Ok(References {
            name: identifier(group, "OrgnlMsgNmId")?,
            day: day(transaction, "OrgnlIntrBkSttlmDt")?.or(day(transaction, "OrgnlTxRef/IntrBkSttlmDt")?),
            ..References::read(group, transaction, "Orgnl")?
        })
    }
}

/// Each is valid in any message that repeats it.
#[derive(Clone, PartialEq, Eq, Debug, Default)]
pub struct References {
    pub message: Option<String>,
    /// Its version.
    pub name: Option<String>,
    pub created: Option<String>,
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    pub transaction: Option<String>,
    pub uetr: Option<String>,
    /// Of its settlement.
    pub day: Option<Day>,
}

impl References {
    pub fn read(group: &Element, ids: &Element, prefix: &str) -> Result<Self> {
        let path = |name: &str| format!("{prefix}{name}");
        let time = |it: &str| values::date_time(it).map(|_| it.trim_matches(SPACE).to_owned());
        let uetr = |it: &str| values::is_uetr(it).then(|| it.to_owned());
        Ok(Self {
            message: identifier(group, &path("MsgId"))?,
            created: field(group, &path("CreDtTm"), "a time such as 2027-01-31T09:00:00Z", time)?,
            instruction: identifier(ids, &path("InstrId"))?,
            end_to_end: identifier(ids, &path("EndToEndId"))?,
            transaction: identifier(ids, &path("TxId"))?,
            uetr: field(ids, &path("UETR"), "a version 4 UUID in small letters", uetr)?,
            ..Self::default()
        })
    }

    /// Those that can identify a payment. The first that its message has does.
    fn identifiers(&self) -> impl Iterator<Item = [&str; 2]> {
        let all = [("TxId", &self.transaction), ("UETR", &self.uetr), ("MsgId", &self.message)];
        all.into_iter().filter_map(|(kind, it)| Some([kind, it.as_deref()?]))
    }

    pub fn identity(&self) -> Option<[&str; 2]> {
        self.identifiers().next()
    }

    pub fn creation_day(&self) -> Option<Day> {
        values::date_time(self.created.as_deref()?)
    }

    /// The IDs that the payment may have, the likeliest first. Each is a version 7 UUID, so it can be pruned.
    /// Repeats are known by this rule, so it may never change.
    pub fn payment_ids(&self, day: Day) -> impl Iterator<Item = String> {
        self.identifiers().map(move |identifier| {
            let hash = blake3::hash(identifier.join("\0").as_bytes());
            let rest = hash.as_bytes().first_chunk().expect("it has 32 bytes");
            uuid::Builder::from_unix_timestamp_millis(day.start_ms(), rest).into_uuid().to_string()
        })
    }

    /// Whether nothing that these say is untrue of that message. `NOTPROVIDED` says nothing.
    pub fn may_name(&self, own: &Self) -> bool {
        fn ids(it: &References) -> [Option<&str>; 5] {
            [&it.message, &it.instruction, &it.end_to_end, &it.transaction, &it.uetr].map(Option::as_deref)
        }
        // Another version is still that kind of message.
        fn kind(it: &References) -> Option<&str> {
            it.name.as_deref()?.strip_prefix("pacs.")?.get(..3)
        }
        ids(self).into_iter().zip(ids(own)).all(|(said, own)| [None, Some(NOT_PROVIDED), own].contains(&said))
            && kind(self).is_none_or(|it| Some(it) == kind(own))
            && self
                .created
                .as_ref()
                .zip(own.created.as_ref())
                .is_none_or(|(said, own)| values::is_one_time(said, own))
    }

    pub fn write_as_original(&self, out: &mut Writer) {
        if let Some(message) = &self.message {
            out.nest("OrgnlGrpInf", |out| {
                out.leaf("OrgnlMsgId", message);
                out.leaf("OrgnlMsgNmId", self.name.as_deref().unwrap_or(Kind::Payment.version()));
                out.maybe("OrgnlCreDtTm", &self.created);
            });
        }
        out.maybe("OrgnlInstrId", &self.instruction);
        out.maybe("OrgnlEndToEndId", &self.end_to_end);
        out.maybe("OrgnlTxId", &self.transaction);
        out.maybe("OrgnlUETR", &self.uetr);
    }
}
