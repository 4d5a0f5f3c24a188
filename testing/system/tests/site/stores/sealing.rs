//! A store host that is lost while a result is sealed.

use gridspan_lab::{FaultInjection, IoFault};
use gridspan_model::Role;

use super::*;

#[test]
fn a_store_host_that_loses_its_disk_while_the_result_is_sealed_loses_no_result() {
    let (controls, mut faults) = (tempfile::tempdir().unwrap(), None);
    let consortium = Consortium::adjusted(TOPOLOGY, STORES, CHUNKS, |options| {
        faults = Some(FaultInjection::install(controls.path(), options).unwrap());
    });
    let (faults, hosts) = (faults.unwrap(), consortium.lab.options().all_hosts());
    let stores = Vec::from_iter(hosts.map(|host| host.peer()).filter(|it| it.role == Role::Store));
    // A share gets its label last, once all its bytes are there.
    faults.start(&stores, IoFault::HangSyncs, "/labels", 0).unwrap();
    consortium.submit_cells();
    consortium.open_gate();
    let mut sealing = None;
    wait_until("a store host labels its share", || {
        sealing = stores.iter().find(|&&host| faults.has_hit(&[host]));
        sealing.is_some()
    });
    let status = consortium.lab.run("north", "gridspan status night --json");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["state"], "running", "it has ended before it can have been saved");
    let lost = sealing.unwrap();
    consortium.lose_disk(&lost.site.to_string(), lost.name.as_str());
    faults.stop(&stores).unwrap();

    consortium.wait();
    consortium.fetch("north");
    consortium.wait_until_all_have_it();
    // The site that lost the disk must now have a whole copy by itself.
    for at in SITES.into_iter().filter(|&at| site(at) != lost.site) {
        consortium.freeze_stores(at);
    }
    consortium.fetch("north");
}
