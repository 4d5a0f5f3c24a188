//! A member's home folder: the consortium's configuration, and its own credentials.

use std::{path::Path, sync::Arc};

use gridspan_model::config::{self, Config};
use tokio::sync::watch;

use super::{Credentials, IdentityError, Readers, read_file, write_file};

/// The contents of a member's home folder.
#[derive(Clone, Debug)]
pub struct Home {
    pub config: Config,
    pub credentials: Credentials,
}

impl Home {
    pub fn load(folder: &Path) -> Result<Self, IdentityError> {
        let path = folder.join(config::FILE_NAME);
        let mut config: Config = toml::from_str(&read_file(folder, config::FILE_NAME)?)
            .map_err(|error| IdentityError::at(&path, error))?;
        let home = std::env::home_dir();
        for path in config.paths_mut() {
            *path = gridspan_model::typed::from_home(path, home.as_deref());
        }
        let credentials = Credentials::load(folder)?;
        if let Some(membership) = credentials.membership() {
            config.sites = membership.sites.clone();
        }
        let peer = credentials.peer();
        if config.site(peer.site).is_none() {
            let reason = format!("the certificate names {peer}, but that site is not listed");
            return Err(IdentityError::at(&path, reason));
        }
        Ok(Self { config, credentials })
    }

    /// The configuration as it changes, and the task that changes it.
    pub(crate) fn follow_membership(
        &self,
    ) -> (watch::Receiver<Arc<Config>>, impl Future<Output = ()> + use<>) {
        let (sender, receiver) = watch::channel(Arc::new(self.config.clone()));
        let mut memberships = self.credentials.memberships();
        memberships.mark_changed();
        (receiver, async move {
            while memberships.changed().await.is_ok() {
                let Some(membership) = memberships.borrow_and_update().clone() else { continue };
                if sender.borrow().sites != membership.sites {
                    sender.send_modify(|config| {
                        Arc::make_mut(config).sites = membership.sites.clone()
                    });
                }
            }
        })
    }

    pub fn save(&self, folder: &Path) -> Result<(), IdentityError> {
        self.save_settings(folder)?;
        self.credentials.save(folder)
    }

    /// Leaves the credentials alone, which a running daemon may be changing.
    pub fn save_settings(&self, folder: &Path) -> Result<(), IdentityError> {
        let mut own = self.config.clone();
        if self.credentials.membership().is_some() {
            own.sites.clear();
        }
        let text = toml::to_string(&own)
            .map_err(|error| IdentityError::invalid(config::FILE_NAME, error))?;
        write_file(folder, config::FILE_NAME, &text, Readers::Anyone)
    }
}
