//! Small members and jobs for unit tests.

use std::{sync::Arc, time::Duration};

use gridspan_model::{
    Peer, Role,
    job::{Divisible, Input, JobSpec, Kernel, Output, Run, SiteFile, Survey, Work},
};

pub fn peer(site: &str, role: Role, name: &str) -> Peer {
    Peer { site: site.parse().unwrap(), role, name: name.parse().unwrap() }
}

pub fn user(name: &str) -> Peer {
    peer("a", Role::User, name)
}

pub fn spec(name: &str, change: impl FnOnce(&mut Divisible)) -> Arc<JobSpec> {
    let file = SiteFile { site: user("ada").site, path: "/in".into(), bytes: 100, stamp: 0 };
    let mut work = Divisible {
        costs: None,
        crops: Vec::new(),
        series: None,
        software_essence: Default::default(),
        chain: Default::default(),
        acceptance: Default::default(),
        needs: Default::default(),
        survey: Survey::of(&[Input {
            file,
            header_bytes: 0,
            runs: vec![Run { bytes: 10, repeat: 10 }],
        }]),
        files: Vec::new(),
        kernel: Kernel::installed("cat"),
        output: Output::Concat,
        skip_failed: 0,
        max_failures: None,
        shape: None,
    };
    change(&mut work);
    let (owner, work) = (user("ada"), Work::Divisible(Arc::new(work)));
    Arc::new(JobSpec {
        name: name.into(),
        owner,
        priority: 0,
        submitted_at: Duration::ZERO,
        parent: None,
        uploaded_from: Vec::new(),
        owner_revoked_before: <_>::default(),
        step_of: None,
        keep: None,
        is_lease: false,
        submission: Default::default(),
        globs: Default::default(),
        programs: Default::default(),
        work,
    })
}
