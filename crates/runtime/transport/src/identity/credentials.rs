//! A member's key, certificate and membership. The last two change while it runs, in all clones.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Peer, Role,
    membership::{Member, SiteRecord, Version},
};
use parking_lot::{Mutex, RwLock};
use rustls::{ClientConfig, ServerConfig};
use tokio::sync::watch;

use super::{
    AUTHORITY_FILE, Chain, Connections, Holder, IdentityError, Key, PublicKey, Readers,
    SignedMembership, Socket, Subject, Trust,
    connections::Connection,
    membership::{self, MEMBERSHIP_FILE},
    parse_pem, read_file,
    settings::{Settings, Verifier, inquirer_settings},
    write_file,
};
use crate::tls::Protocol;

const CERTIFICATE_FILE: &str = "certificate.pem";
pub(super) const KEY_FILE: &str = "key.pem";
/// A new key waits here until its certificate is saved, so that the home always has a pair that fits.
const NEXT_KEY_FILE: &str = ".gridspan-next-key.pem";

/// A member's key and certificate, and the latest membership that it knows.
#[derive(Clone)]
pub struct Credentials {
    peer: Peer,
    /// Where they were loaded from, and where changes are kept.
    home: Option<Arc<PathBuf>>,
    shared: Arc<Shared>,
}

struct Shared {
    /// The root's certificate, unless the membership names another.
    first_root_pem: String,
    key: Key,
    verifier: Arc<Verifier>,
    certified: RwLock<Certified>,
    membership: watch::Sender<Option<Arc<SignedMembership>>>,
    /// Keeps an older membership from being written over a newer one.
    adopting: Mutex<()>,
    connections: Connections,
}

struct Certified {
    holder: Holder,
    pem: String,
    settings: Settings,
}

impl Credentials {
    pub fn new(root_pem: String, certificate_pem: String, key: Key) -> Result<Self, IdentityError> {
        let peer = Chain::from_pem(&certificate_pem)?.holder.peer;
        let verifier = Arc::new(Verifier::new(Trust::new(PublicKey::of(&root_pem)?)));
        let shared = Shared {
            certified: Certified::new(&verifier, certificate_pem, &key)?.into(),
            first_root_pem: root_pem,
            key,
            verifier,
            membership: Default::default(),
            adopting: Mutex::default(),
            connections: Connections::default(),
        };
        Ok(Self { peer, home: None, shared: Arc::new(shared) })
    }

    pub fn is_in(home: &Path) -> bool {
        home.join(CERTIFICATE_FILE).exists()
    }

    pub fn load(home: &Path) -> Result<Self, IdentityError> {
        let at_home = |error| IdentityError::at(home, error);
        let root_pem = read_file(home, AUTHORITY_FILE)?;
        let with_key = |name| {
            let key = Key::from_pem(&read_file(home, name)?).map_err(at_home)?;
            Self::new(root_pem.clone(), read_file(home, CERTIFICATE_FILE)?, key).map_err(at_home)
        };
        let loaded = with_key(KEY_FILE).or_else(|error| {
            let interrupted = with_key(NEXT_KEY_FILE).map_err(|_| error)?;
            // If this fails too, the next load finds the key as this one did.
            _ = interrupted.put_key_in_place(home);
            Ok::<_, IdentityError>(interrupted)
        })?;
        if home.join(MEMBERSHIP_FILE).exists() {
            let known = SignedMembership::open_own(&read_file(home, MEMBERSHIP_FILE)?, &root_pem);
            loaded.install(known.map_err(at_home)?)?;
        }
        Ok(Self { home: Some(Arc::new(home.to_owned())), ..loaded })
    }

    pub fn save(&self, home: &Path) -> Result<(), IdentityError> {
        write_file(home, AUTHORITY_FILE, &self.root_pem(), Readers::Anyone)?;
        if let Some(membership) = self.membership() {
            write_file(home, MEMBERSHIP_FILE, membership.text(), Readers::Anyone)?;
        }
        write_file(home, NEXT_KEY_FILE, &self.shared.key.to_pem(), Readers::Owner)?;
        write_file(home, CERTIFICATE_FILE, &self.certificate_pem(), Readers::Anyone)?;
        self.put_key_in_place(home)
    }

    fn put_key_in_place(&self, home: &Path) -> Result<(), IdentityError> {
        write_file(home, KEY_FILE, &self.shared.key.to_pem(), Readers::Owner)?;
        _ = std::fs::remove_file(home.join(NEXT_KEY_FILE));
        Ok(())
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub fn home(&self) -> Option<&Path> {
        self.home.as_deref().map(PathBuf::as_path)
    }

    pub fn holder(&self) -> Holder {
        self.shared.certified.read().holder.clone()
    }

    pub fn expires(&self) -> SystemTime {
        self.holder().expires
    }

    pub fn root_pem(&self) -> String {
        let known = self.membership();
        known.as_ref().map_or(&*self.shared.first_root_pem, |known| known.root_pem()).into()
    }

    pub fn key(&self) -> &Key {
        &self.shared.key
    }

    /// Signs, as a gateway, a certificate for a member of its site. Returns the whole chain.
    pub fn certify(&self, subject: Subject) -> Result<String, IdentityError> {
        Ok(self.key().certify(Some(self.peer), subject)? + &self.certificate_pem())
    }

    /// Certifies a member directly, for a consortium that is put together by hand.
    pub fn issue(&self, peer: Peer, lifetime: Duration) -> Result<Self, IdentityError> {
        let key = Key::generate()?;
        let member = Member { peer, joined: Version::default() };
        let subject = Subject { member, key: &key.public(), lifetime, sponsors: &[] };
        Self::new(self.root_pem(), self.certify(subject)?, key)
    }

    /// Signs, as a gateway, a new record of its own, and adopts it.
    pub fn publish(&self, record: SiteRecord) -> Result<(), IdentityError> {
        let record = SiteRecord { certificate: self.certificate_pem(), ..record };
        self.adopt_membership(&membership::sign_record(self.key(), &record)?)?;
        let known = self.membership();
        if known.as_ref().and_then(|known| known.record(self.holder().member())) != Some(&record) {
            let why = "the membership does not accept this gateway's certificate";
            return Err(IdentityError::invalid(MEMBERSHIP_FILE, why));
        }
        Ok(())
    }

    pub fn certificate_pem(&self) -> String {
        self.shared.certified.read().pem.clone()
    }

    /// Uses a later certificate for the same key from now on.
    pub fn adopt_certificate(&self, pem: String) -> Result<(), IdentityError> {
        let certified = Certified::new(&self.shared.verifier, pem.clone(), self.key())?;
        if certified.holder.peer != self.peer {
            return Err(IdentityError::invalid("the new certificate", "it is not this member's"));
        }
        *self.shared.certified.write() = certified;
        // The home's new key would not fit it.
        if self.has_been_replaced() { Ok(()) } else { self.keep(CERTIFICATE_FILE, &pem) }
    }

    /// Takes up a certificate that another process has renewed in the same home.
    pub fn reload_certificate(&self) -> Result<(), IdentityError> {
        let Some(home) = self.home() else { return Ok(()) };
        let pem = read_file(home, CERTIFICATE_FILE)?;
        if pem == self.certificate_pem() { Ok(()) } else { self.adopt_certificate(pem) }
    }

    pub fn membership(&self) -> Option<Arc<SignedMembership>> {
        self.shared.membership.borrow().clone()
    }

    pub fn history_of(&self, user: Peer) -> gridspan_model::membership::NameHistory {
        self.membership().map(|known| known.history_of(user)).unwrap_or_default()
    }

    pub fn memberships(&self) -> watch::Receiver<Option<Arc<SignedMembership>>> {
        self.shared.membership.subscribe()
    }

    /// Takes from `text` whatever is sound and newer. If the outcome cannot be saved, it is still
    /// adopted and an error is returned.
    pub fn adopt_membership(&self, text: &str) -> Result<(), IdentityError> {
        let _alone = self.shared.adopting.lock();
        let Some(known) = self.membership() else {
            return self.install(SignedMembership::open(text, &self.shared.first_root_pem)?);
        };
        let mut merged = self.merge(&known, text);
        if merged.text() == known.text() {
            return Ok(());
        }
        // Another process with this home may have saved something that this one has not heard.
        let saved = self.home().and_then(|home| read_file(home, MEMBERSHIP_FILE).ok());
        if let Some(saved) = saved.filter(|saved| saved != known.text()) {
            merged = self.merge(&merged, &saved);
        }
        self.install(merged)
    }

    /// Only its operator can change a gateway's root, by an order in the gateway's own record. The
    /// site's other members follow any of its gateways.
    fn merge(&self, known: &SignedMembership, text: &str) -> SignedMembership {
        let merged = known.merge(text);
        let chosen = match self.peer.role {
            Role::Gateway => {
                let own = merged.record(self.holder().member());
                own.and_then(|record| record.root.as_ref()).map(|order| &order.value)
            }
            _ => merged.root_chosen_by(self.peer.site),
        };
        if let Some(chosen) = chosen
            && PublicKey::of(chosen).is_ok_and(|chosen| chosen != merged.trust().root)
            && let Ok(successor) = SignedMembership::open(text, chosen)
        {
            return successor.merge(merged.text());
        }
        merged
    }

    /// Takes from a stranger's text what those who are trusted have signed. Says if that was news.
    pub(crate) fn adopt_from_stranger(&self, text: &str) -> bool {
        let before = self.membership();
        // The first round may bring a new root or a witness, and the second what they vouch for.
        for _ in 0..2 {
            let Some(known) = self.membership() else { return false };
            if let Err(error) = self.adopt_membership(&known.believable_in(text)) {
                tracing::warn!("cannot keep a new membership: {error}");
            }
        }
        before.zip(self.membership()).is_some_and(|(before, now)| before.text() != now.text())
    }

    /// Takes up what a command has saved in the same home.
    pub fn reload_membership(&self) -> Result<(), IdentityError> {
        let Some(home) = self.home() else { return Ok(()) };
        self.adopt_membership(&read_file(home, MEMBERSHIP_FILE)?)
    }

    /// Whether `join --again` has given the home another key.
    pub fn has_been_replaced(&self) -> bool {
        let saved =
            self.home().and_then(|home| Key::from_pem(&read_file(home, KEY_FILE).ok()?).ok());
        saved.is_some_and(|saved| saved.public() != self.key().public())
    }

    /// Whether the node with this key has been connected since before any of its sponsors retired.
    pub fn has_long_known(&self, key: &PublicKey) -> bool {
        self.shared.connections.has_trusted(key)
    }

    /// While it does, it refuses a certificate that no gateway which it knows has had a hand in.
    pub fn doubts_root(&self) -> bool {
        self.shared.verifier.doubts_root.load(SeqCst)
    }

    pub fn set_doubts_root(&self, doubts: bool) {
        self.shared.verifier.doubts_root.store(doubts, SeqCst);
    }

    /// Trusts the root of `successor` from now on, in place of the present one.
    pub fn replace_root(&self, successor: &SignedMembership) -> Result<(), IdentityError> {
        let _alone = self.shared.adopting.lock();
        self.install(successor.merge(self.membership().as_ref().map_or("", |known| known.text())))
    }

    fn install(&self, membership: SignedMembership) -> Result<(), IdentityError> {
        let kept = self.keep(MEMBERSHIP_FILE, membership.text());
        let membership = Arc::new(membership);
        let is_up_to_date =
            self.peer.role != Role::User && membership.has_heard_beyond(self.peer.site);
        let trust = Trust { accepts_old_tickets: !is_up_to_date, ..membership.trust().clone() };
        let earlier = std::mem::replace(&mut *self.shared.verifier.trust.write(), trust);
        self.shared.membership.send_replace(Some(membership.clone()));
        let has_new_root = earlier.root != membership.trust().root;
        let is_revoked = |holder: &Holder| {
            holder.objection(&membership).is_some()
                || membership.is_barred_at(self.peer.site, holder)
                || (has_new_root && !membership.trust().pins(holder))
        };
        self.shared.connections.close_those("its certificate is revoked", is_revoked);
        kept
    }

    /// Whether the holder's certificate has neither expired nor, as far as is known, been revoked.
    pub fn check_holder(&self, holder: &Holder) -> Result<Peer, String> {
        let known = self.membership();
        let peer = holder.check_validity(known.as_deref().map(|signed| &**signed))?;
        match known.is_some_and(|known| known.is_barred_at(self.peer.site, holder)) {
            true => Err(format!("the certificate of {peer} has been revoked")),
            false => Ok(peer),
        }
    }

    /// The same, and whether its signatures are sound.
    pub fn check_chain(&self, chain: &Chain) -> Result<Peer, String> {
        self.shared.verifier.verify(chain).and_then(|()| self.check_holder(&chain.holder))
    }

    /// Whether the certificate should be renewed however young it is: it was signed by the root,
    /// which may be replaced, or by a gateway that has left.
    pub fn has_lost_its_issuer(&self) -> bool {
        let has_left = |known: Arc<SignedMembership>| {
            self.holder().signer.is_none_or(|signer| known.retired_at(signer).is_some())
        };
        self.peer.role != Role::Gateway && self.membership().is_some_and(has_left)
    }

    /// Lists the socket only if the holder is welcome, so that a refusal can still be sent. The
    /// second check catches a revocation that came in between.
    pub(crate) fn register(&self, socket: &mut Socket, chain: Chain) -> Result<Peer, String> {
        self.check_chain(&chain)?;
        let holder = chain.holder.clone();
        let has_none_retired = |known: Arc<SignedMembership>| {
            holder.sponsors.iter().all(|&gateway| known.retired_at(gateway).is_none())
        };
        let is_trusted =
            holder.peer.role == Role::Node && self.membership().is_some_and(has_none_retired);
        let trusted_key = is_trusted.then(|| chain.key().clone());
        self.shared.connections.list(socket, Connection { holder, trusted_key });
        self.check_holder(&chain.holder)
    }

    pub(crate) fn client(&self, protocol: Protocol) -> Arc<ClientConfig> {
        let settings = &self.shared.certified.read().settings;
        let overlay = protocol == Protocol::Overlay;
        if overlay { settings.overlay_dialler.clone() } else { settings.dialler.clone() }
    }

    pub(crate) fn inquirer(&self) -> Result<Arc<ClientConfig>, IdentityError> {
        let chain = Chain::from_pem(&self.certificate_pem())?.to_der();
        inquirer_settings(chain, parse_pem(KEY_FILE, &self.key().to_pem())?)
            .map_err(|error| IdentityError::invalid("the key and certificates do not fit", error))
    }

    pub(crate) fn server(&self, joining: bool) -> Arc<ServerConfig> {
        let settings = &self.shared.certified.read().settings;
        if joining { settings.for_applicants.clone() } else { settings.for_members.clone() }
    }

    /// Hundreds of nodes may share the home, and one write is enough.
    fn keep(&self, file: &str, text: &str) -> Result<(), IdentityError> {
        match self.home() {
            Some(home) if !read_file(home, file).is_ok_and(|kept| kept == text) => {
                write_file(home, file, text, Readers::Anyone)
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.holder().fmt(f)
    }
}

impl Certified {
    fn new(verifier: &Arc<Verifier>, pem: String, key: &Key) -> Result<Self, IdentityError> {
        let chain = Chain::from_pem(&pem)?;
        let settings = Settings::new(verifier, chain.to_der(), parse_pem(KEY_FILE, &key.to_pem())?)
            .map_err(|error| {
                IdentityError::invalid("the key and certificates do not fit", error)
            })?;
        Ok(Self { holder: chain.holder, pem, settings })
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Duration};

    use gridspan_model::membership::MemberPattern;

    use super::*;
    use crate::Authority;

    #[test]
    fn a_home_keeps_a_pair_that_fits_whichever_write_of_a_new_one_fails() {
        let authority = Authority::create().unwrap();
        let node = "a/node/n0".parse::<MemberPattern>().unwrap().peer().unwrap();
        let issue = || authority.issue(node, Duration::from_secs(3600)).unwrap();
        for name in [CERTIFICATE_FILE, KEY_FILE] {
            let home = tempfile::tempdir().unwrap();
            let (file, aside) = (home.path().join(name), home.path().join("aside"));
            issue().save(home.path()).unwrap();
            // No file can replace a folder.
            fs::rename(&file, &aside).unwrap();
            fs::create_dir(&file).unwrap();
            issue().save(home.path()).unwrap_err();
            fs::remove_dir(&file).unwrap();
            fs::rename(&aside, &file).unwrap();
            let earlier = Credentials::load(home.path()).expect(name);
            assert!(!earlier.has_been_replaced());

            issue().save(home.path()).unwrap();
            earlier.adopt_certificate(earlier.certificate_pem()).unwrap();
            Credentials::load(home.path()).expect("a renewal of the earlier key is not saved");
        }
    }
}
