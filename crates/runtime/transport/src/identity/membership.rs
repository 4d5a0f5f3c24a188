//! The membership as it travels and lies on disk: the charter, and then each gateway's record. Each
//! is a line with its signature and then TOML, and form feeds separate them.
//!
//! Nobody needs to be trusted to pass it on. Two copies merge into one that has the latest of each
//! part, in whatever order they meet.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Role, Site,
    membership::{GatewayPin, Member, Membership, RootAdmission, SiteRecord, Version},
};
use serde::{Serialize, de::DeserializeOwned};

use super::{Chain, Holder, IdentityError, Key, PublicKey, Trust};

pub(super) const MEMBERSHIP_FILE: &str = "membership.toml";

const FIRST_LINE: &str = "# Do not edit. The authority's signature: ";
/// Between the parts of a membership's text.
pub const SEPARATOR: &str = "\x0c";

const CHARTER_PURPOSE: &str = "Gridspan membership\n";
const RECORD_PURPOSE: &str = "Gridspan site record\n";

/// Room for thousands of users. Without a bound, one gateway could make the membership too large to
/// send, and so stop the news of its own revocation.
const MAX_RECORD_BYTES: usize = 512 << 10;

/// Versions follow the clock. One that is further ahead is refused, so that there is always a next.
/// It is more than any clock is wrong by, even one that has begun again at 1970: a record that is
/// refused may hold a revocation.
const FURTHEST_AHEAD: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// The merged membership, with the signed texts from which it was read.
#[derive(Debug)]
pub struct SignedMembership {
    charter: Arc<Charter>,
    records: BTreeMap<Member, Arc<Record>>,
    trust: Trust,
    merged: Membership,
    text: String,
}

#[derive(Debug)]
struct Charter {
    text: String,
    root_pem: String,
    root: PublicKey,
    value: Membership,
}

#[derive(Debug)]
struct Record {
    text: String,
    chain: Chain,
    value: SiteRecord,
}

impl SignedMembership {
    /// The charter must be signed by the root with this certificate. A bad record is left out.
    pub fn open(text: &str, root_pem: &str) -> Result<Self, IdentityError> {
        let charter = Charter::verify(text, root_pem)?;
        Ok(Self::assemble(Arc::new(charter), Record::all_in(text, |_| true)))
    }

    /// For a text that is believed about its root, such as a member's own copy.
    pub fn open_own(text: &str, root_if_unnamed: &str) -> Result<Self, IdentityError> {
        let charter: Membership = parse(charter_in(text))?.value;
        Self::open(text, charter.root.as_deref().unwrap_or(root_if_unnamed))
    }

    /// Takes whatever is sound in `text` and newer, and drops no revocation.
    pub fn merge(&self, text: &str) -> Self {
        let is_newer = |charter: &Charter| {
            charter.value.version > self.version && charter.value.has_revocations_of(self.charter())
        };
        let other = Some(text).filter(|text| charter_in(text) != self.charter.text);
        let other = other.and_then(|text| Charter::verify(text, self.root_pem()).ok());
        let charter = other.filter(is_newer).map_or_else(|| self.charter.clone(), Arc::new);
        let is_new = |part: &str| self.records.values().all(|known| known.text != part);
        let known = self.records.values().cloned();
        Self::assemble(charter, known.chain(Record::all_in(text, is_new)))
    }

    fn assemble(charter: Arc<Charter>, candidates: impl Iterator<Item = Arc<Record>>) -> Self {
        let pins = charter.value.pins.iter().map(|pin| (pin.gateway, pin.fingerprint.clone()));
        let mut trust = Trust { gateways: pins.collect(), ..Trust::new(charter.root.clone()) };
        let mut records = BTreeMap::<Member, Arc<Record>>::new();
        for record in candidates {
            let gateway = record.chain.holder.member();
            let is_newer = records.get(&gateway).is_none_or(|known| {
                record.value.version > known.value.version && record.value.includes(&known.value)
            });
            if is_newer && trust.verify(&record.chain).is_ok() {
                trust.gateways.insert(gateway, record.chain.fingerprint());
                records.insert(gateway, record);
            }
        }
        let texts = records.values().map(|record| record.text.as_str());
        let text = Vec::from_iter([charter.text.as_str()].into_iter().chain(texts)).join(SEPARATOR);
        let merged = charter.value.clone().with_records(&values(&records));
        Self { charter, records, trust, merged, text }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// What the root has signed, without the gateways' records.
    pub fn charter(&self) -> &Membership {
        &self.charter.value
    }

    pub fn charter_text(&self) -> &str {
        &self.charter.text
    }

    pub fn root_pem(&self) -> &str {
        &self.charter.root_pem
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Until then it cannot tell which gateways have joined in time.
    pub(super) fn has_heard_beyond(&self, site: Site) -> bool {
        self.records.keys().any(|gateway| gateway.peer.site != site)
    }

    /// Why a charter is not taken although it is of this root, and later.
    pub fn check_succession(&self, text: &str) -> Result<(), IdentityError> {
        let later = Charter::verify(text, self.root_pem()).ok();
        let Some(Charter { value, .. }) = later.filter(|it| it.value.version > self.version) else {
            return Ok(());
        };
        let missed = match value.dropped_from(self.charter()) {
            _ if !value.has_revocations_of(self.charter()) => "a revocation or a dismissal".into(),
            Some(peer) => format!("the addition of {peer}"),
            None => return Ok(()),
        };
        Err(IdentityError::Invalid(format!(
            "this was made with a copy of the root key that has missed {missed}: make it again on \
             a gateway's host, where the copy learns of that"
        )))
    }

    /// The part of a stranger's text that may be merged. Merging takes the record of an unknown
    /// gateway whose invitation has expired, and here that needs another gateway's word. The stranger
    /// may be a thief, so nothing is taken from a gateway that has been revoked or has retired.
    pub(super) fn believable_in(&self, text: &str) -> String {
        let trust = Trust { accepts_old_tickets: false, ..self.trust.clone() };
        let is_witnessed = |chain: &Chain| {
            self.records.iter().any(|(&gateway, record)| {
                record.value.witnessed.contains(&chain.fingerprint())
                    && self.member(gateway.peer) == Some(gateway)
            })
        };
        let is_out = |gateway| self.revokes(gateway) || self.retired_at(gateway).is_some();
        let records = Record::all_in(text, |_| true)
            .filter(|record| !is_out(record.chain.holder.member()))
            .filter(|record| trust.verify(&record.chain).is_ok() || is_witnessed(&record.chain));
        records.fold(charter_in(text).into(), |text: String, it| text + SEPARATOR + &it.text)
    }

    /// The fingerprints of the gateways that a newcomer would believe only on another's word.
    pub fn in_need_of_witness(&self) -> impl Iterator<Item = String> {
        let records = self.records.iter().filter(|&(&gateway, record)| {
            record.chain.has_expired_ticket() && !self.charter().has_heard_of(gateway)
        });
        records.map(|(_, record)| record.chain.fingerprint())
    }

    /// The charter, and this gateway's record alone.
    pub fn introduction_of(&self, gateway: Member) -> Option<String> {
        Some([&*self.charter.text, &self.records.get(&gateway)?.text].join(SEPARATOR))
    }

    /// A text for [`Self::merge`] with the record in `text` that the chain's holder has signed.
    pub fn introduction_in(text: &str, chain: &Chain) -> Option<String> {
        let record = Record::all_in(text, |_| true).find(|record| {
            record.chain.key() == chain.key()
                && record.chain.holder.member() == chain.holder.member()
        });
        Some(format!("{SEPARATOR}{}", record?.text))
    }

    pub fn root_admissions(&self) -> impl Iterator<Item = &RootAdmission> {
        self.records.iter().flat_map(|(gateway, record)| {
            let all = record.value.root_admissions.iter();
            all.filter(|admission| admission.member.peer.site == gateway.peer.site)
        })
    }

    /// Those of [`Self::root_admissions`] that are users', and have not been revoked.
    pub fn users_on_roots_word(&self) -> impl Iterator<Item = &RootAdmission> {
        let latest = self.latest(None);
        self.root_admissions().filter(move |RootAdmission { member, .. }| {
            member.peer.role == Role::User && member.joined <= latest && !self.revokes(*member)
        })
    }

    /// Whether a gateway of the site has kept an earlier root's revocation of another site's member.
    pub(super) fn is_barred_at(&self, site: Site, holder: &Holder) -> bool {
        let is_void = |member: Member| {
            member.peer.site != site
                && self.records.iter().any(|(&gateway, record)| {
                    gateway.peer.site == site
                        && record.value.revocations.iter().any(|it| it.voids(member))
                        && !self.revokes(gateway)
                })
        };
        holder.sponsors.iter().copied().chain([holder.member()]).any(is_void)
    }

    pub fn pins(&self) -> impl Iterator<Item = GatewayPin> {
        let pins = self.trust.gateways.iter();
        pins.map(|(&gateway, fingerprint)| GatewayPin { gateway, fingerprint: fingerprint.clone() })
    }

    pub fn record(&self, gateway: Member) -> Option<&SiteRecord> {
        Some(&self.records.get(&gateway)?.value)
    }

    pub fn key_of(&self, gateway: Member) -> Option<&PublicKey> {
        Some(self.records.get(&gateway)?.chain.key())
    }

    /// The root that the site's operator has chosen in place of an earlier one.
    pub(super) fn root_chosen_by(&self, site: Site) -> Option<&String> {
        self.merged.latest_order(&values(&self.records), site, |record| &record.root)
    }

    /// The latest version in the charter and in the records of one site, or of all.
    pub fn latest(&self, site: Option<Site>) -> Version {
        let records = self.records.iter();
        let records =
            records.filter(|(gateway, _)| site.is_none_or(|site| gateway.peer.site == site));
        records.map(|(_, record)| record.value.version).fold(self.version, Version::max)
    }

    /// The record in `text` that this key has signed.
    pub fn record_in(text: &str, key: &PublicKey) -> Option<SiteRecord> {
        let mut records = Record::all_in(text, |_| true);
        Some(records.find(|record| record.chain.key() == key)?.value.clone())
    }
}

impl Deref for SignedMembership {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.merged
    }
}

impl Charter {
    fn verify(text: &str, root_pem: &str) -> Result<Self, IdentityError> {
        let text = charter_in(text);
        let root = PublicKey::of(root_pem)?;
        let Part::<Membership> { signature, body, value } = parse(text)?;
        if !root.has_signed(CHARTER_PURPOSE, body.as_bytes(), &signature) {
            return Err(invalid("it has been changed, or another root signed it"));
        }
        check_version(value.version)?;
        Ok(Self { text: text.into(), root_pem: root_pem.into(), root, value })
    }
}

impl Record {
    fn all_in(text: &str, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = Arc<Self>> {
        let parts = text.split(SEPARATOR).skip(1).filter(move |part| is_wanted(part));
        parts.filter_map(|part| {
            let record = Self::verify(part).inspect_err(|error| tracing::warn!("{error}"));
            record.ok().map(Arc::new)
        })
    }

    /// Checks only that the certificate in the record is that of its signer.
    fn verify(text: &str) -> Result<Self, IdentityError> {
        check_size(text)?;
        let Part::<SiteRecord> { signature, body, value } = parse(text)?;
        let chain = Chain::from_pem(&value.certificate)?;
        let is_gateway = chain.holder.peer.role == gridspan_model::Role::Gateway;
        if !is_gateway || !chain.key().has_signed(RECORD_PURPOSE, body.as_bytes(), &signature) {
            return Err(invalid(format!("the record of {} has been changed", chain.holder.peer)));
        }
        check_version(value.version)?;
        Ok(Self { text: text.into(), chain, value })
    }
}

struct Part<'a, T> {
    signature: Vec<u8>,
    body: &'a str,
    value: T,
}

fn parse<T: DeserializeOwned>(text: &str) -> Result<Part<'_, T>, IdentityError> {
    let lines = text.strip_prefix(FIRST_LINE).and_then(|rest| rest.split_once('\n'));
    let (signature, body) = lines.ok_or_else(|| invalid("it has no signature"))?;
    let signature = hex::decode(signature).map_err(invalid)?;
    Ok(Part { signature, body, value: toml::from_str(body).map_err(invalid)? })
}

fn sign(key: &Key, purpose: &str, value: &impl Serialize) -> Result<String, IdentityError> {
    let body = toml::to_string(value).map_err(invalid)?;
    Ok(format!("{FIRST_LINE}{}\n{body}", hex::encode(key.sign(purpose, body.as_bytes())?)))
}

pub(super) fn sign_charter(key: &Key, charter: &Membership) -> Result<String, IdentityError> {
    sign(key, CHARTER_PURPOSE, charter)
}

/// A text for [`SignedMembership::merge`], which has this record and no charter.
pub(super) fn sign_record(key: &Key, record: &SiteRecord) -> Result<String, IdentityError> {
    let text = sign(key, RECORD_PURPOSE, record)?;
    check_size(&text).map(|()| format!("{SEPARATOR}{text}"))
}

/// The first part of a membership's text.
pub fn charter_in(text: &str) -> &str {
    text.split(SEPARATOR).next().unwrap_or_default()
}

fn values(records: &BTreeMap<Member, Arc<Record>>) -> Vec<(Member, &SiteRecord)> {
    records.iter().map(|(&gateway, record)| (gateway, &record.value)).collect()
}

fn check_size(record: &str) -> Result<(), IdentityError> {
    let is_small = record.len() <= MAX_RECORD_BYTES;
    is_small.then_some(()).ok_or_else(|| invalid("a gateway's record is full: use another gateway"))
}

fn check_version(version: Version) -> Result<(), IdentityError> {
    let limit = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + FURTHEST_AHEAD;
    let is_near = u128::from(version.0) < limit.as_millis();
    is_near
        .then_some(())
        .ok_or_else(|| invalid("it is dated over a century ahead of this host's clock"))
}

fn invalid(reason: impl std::fmt::Display) -> IdentityError {
    IdentityError::invalid(MEMBERSHIP_FILE, reason)
}
