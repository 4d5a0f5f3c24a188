//! A host whose clock is wrong undoes no revocation, and spoils no certificate.

use std::fs;

use gridspan_lab::testing::wait_until;
use gridspan_transport::Credentials;

use crate::{setup::Hosts, world::*};

pub const DAY_S: i64 = 24 * 3600;

const WRONG_CLOCK: &str = "#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *now) {
    int outcome = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, \"clock_gettime\"))(id, now);
    if (id == CLOCK_REALTIME) now->tv_sec += ERROR_S;
    return outcome;
}";

impl Hosts {
    /// What to write before a command, for it and its daemons to have such a clock.
    pub fn clock(&self, error_s: i64) -> String {
        fs::write(self.0.path("clock.c"), WRONG_CLOCK).unwrap();
        self.0.run(
            "",
            &format!("cc -shared -fPIC -DERROR_S={error_s}L -o clock{error_s}.so clock.c"),
        );
        format!("LD_PRELOAD={}", self.0.path(&format!("clock{error_s}.so")).display())
    }

    fn restart(&self, site: &str, clock: &str) {
        let host = self.host(site);
        self.0.run(
            "",
            &format!("gridspan down --folder {host}; {clock} gridspan up --folder {host}"),
        );
    }

    fn home_of(&self, site: &str, role: &str) -> Credentials {
        Credentials::load(&self.0.path(&format!("{}/{role}", self.host(site)))).unwrap()
    }
}

#[test]
fn a_gateway_whose_clock_is_late_spoils_no_certificate_and_hears_of_revocations() {
    let hosts = Hosts::whole("");
    let user = hosts.0.credentials(USER);
    hosts.restart("a", &hosts.clock(-730 * DAY_S));
    hosts.0.fails(USER, "gridspan renew", "clock");
    assert_eq!(hosts.0.credentials(USER).certificate_pem(), user.certificate_pem());

    hosts.admit("b/user/bob");
    let bob = hosts.0.credentials("b/user/bob").holder();
    hosts.0.run("", &hosts.order("b", "revoke b/user/bob"));
    // It is read under a right clock, but was written under the wrong one.
    wait_until("it has heard", || hosts.home_of("a", "gateway").check_holder(&bob).is_err());
}

#[test]
fn a_revocation_under_an_early_clock_reaches_the_other_sites() {
    let hosts = Hosts::whole("--certificate-life 1000d");
    let user = hosts.0.credentials(USER).holder();
    hosts.restart("a", &hosts.clock(400 * DAY_S));
    hosts.0.run("", &hosts.order("a", &format!("revoke {USER}")));
    wait_until("b has heard", || hosts.home_of("b", "gateway").check_holder(&user).is_err());
}

#[test]
fn nodes_are_revoked_although_their_secret_came_from_a_fast_clock() {
    let hosts = Hosts::whole("");
    let init = "gridspan init --folder offline consortium.toml; mv offline/secrets/* secrets";
    hosts.0.run("", &format!("{} {init}", hosts.clock(DAY_S / 12)));
    hosts.0.run("", "gridspan join --home stranger - <secrets/a.secret");
    let node = Credentials::load(&hosts.0.path("stranger")).unwrap().holder();
    hosts.0.run("", &hosts.order("a", "revoke a/node"));
    assert!(hosts.home_of("a", "gateway").check_holder(&node).is_err());
}
