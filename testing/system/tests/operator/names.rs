//! A user's name and jobs stay hers when her site's records are lost or late.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::world::*;

const BOB: &str = "b/user/bob";
const HIS_GATEWAY: &str = "b/gateway/g0";
const OTHER_GATEWAYS: [&str; 2] = [AUTHORITY, "c/gateway/g0"];

fn wait_to_hear(world: &World, who: &str, script: &str, words: &str) {
    wait_until(words, || said(&world.shell(who, script).output().unwrap()).contains(words));
}

#[test]
fn a_revoked_keys_job_ends_although_its_user_joins_again_before_the_scheduler_hears() {
    let mut world = World::whole("");
    world.join(BOB, &world.invite(BOB));
    world.run(BOB, "gridspan submit --id stolen --tasks 1 --reduce concat -- sleep 600");
    OTHER_GATEWAYS.iter().for_each(|gateway| world.kill(gateway));
    // Or this replica, if it leads, could log the cancellation in between.
    world.kill("b/replica/r0");
    let order = "gridspan revoke b/user/bob >&2; gridspan invite b/user/bob --existing";
    world.join(BOB, world.run(HIS_GATEWAY, order).trim());
    OTHER_GATEWAYS.iter().for_each(|gateway| world.start(gateway));
    wait_to_hear(&world, BOB, "gridspan logs stolen", "its owner has been revoked");
    let own = "gridspan run --id own --tasks 1 --reduce concat -o out -- sh -c 'sleep 2; echo his'";
    wait_to_hear(&world, BOB, &format!("{own} || test $? = 3 -o $? = 4; cat out"), "his\n");
}

#[test]
fn a_name_that_a_restored_gateway_gives_out_again_opens_nothing_at_any_site() {
    let mut world = World::whole("");
    let membership = world.home(HIS_GATEWAY).join("membership.toml");
    let backup = fs::read(&membership).unwrap();
    world.join(BOB, world.run(HIS_GATEWAY, "gridspan invite b/user/bob").trim());
    world.run(BOB, "gridspan run --id night --tasks 1 --reduce concat -o out -- echo image");
    for member in [AUTHORITY, "a/replica/r0", "b/replica/r0", "c/replica/r0"] {
        let known = || world.credentials(member).membership().unwrap();
        wait_until("they know him", || known().member(peer(BOB)).is_some());
    }
    OTHER_GATEWAYS.iter().for_each(|gateway| world.kill(gateway));
    world.kill(HIS_GATEWAY);
    fs::write(&membership, backup).unwrap();
    world.start(HIS_GATEWAY);
    let newcomer = "b/user/newcomer";
    world.join(newcomer, world.run(HIS_GATEWAY, "gridspan invite b/user/bob").trim());

    world.kill(HIS_GATEWAY);
    OTHER_GATEWAYS.iter().for_each(|gateway| world.start(gateway));
    let fetch_at = |site| format!("GRIDSPAN_SITE={site} gridspan fetch night -o /dev/stdout");
    wait_to_hear(&world, BOB, &fetch_at("a"), "image\n");
    world.fails(newcomer, &fetch_at("a"), "certificate");

    world.start(HIS_GATEWAY);
    wait_until("his own site serves him", || {
        world.fails(newcomer, &fetch_at("b"), "");
        world.shell(BOB, &fetch_at("b")).output().unwrap().stdout == b"image\n"
    });
    world.fails(newcomer, &fetch_at("b"), "certificate");
}

#[test]
fn a_user_who_knows_only_dead_addresses_is_told_a_live_one() {
    let mut world = World::founded("");
    world.join(USER, &world.invite(USER));
    let successor = "a/gateway/g1";
    world.add(successor);
    let known = |gateway| world.credentials(gateway).membership().unwrap();
    wait_until("the two have met", || {
        known(successor).member(peer(USER)).is_some()
            && known(AUTHORITY).member(peer(successor)).is_some()
    });
    world.kill(AUTHORITY);
    world.fails(USER, "gridspan links", "");
    let renew = format!(
        "gridspan renew --through {}; gridspan links; echo found",
        world.address(successor)
    );
    wait_to_hear(&world, USER, &renew, "found\n");
}

#[test]
fn a_revoked_invitation_makes_no_lasting_member_at_a_gateway_that_had_not_heard() {
    let mut world = World::whole("");
    let eve = "b/user/eve";
    let invite =
        |world: &World, whom: &str| world.run(HIS_GATEWAY, &format!("gridspan invite {whom}"));
    let invitations = [eve, BOB].map(|user| (user, invite(&world, user)));
    let membership = world.home(HIS_GATEWAY).join("membership.toml");
    let backup = fs::read(&membership).unwrap();
    world.run(HIS_GATEWAY, &format!("gridspan revoke {eve}"));
    let known = |world: &World, gateway| world.credentials(gateway).membership().unwrap();
    wait_until("another site has heard", || known(&world, AUTHORITY).is_revoked(peer(eve)));
    OTHER_GATEWAYS.iter().for_each(|gateway| world.kill(gateway));
    world.kill(HIS_GATEWAY);
    fs::write(&membership, backup).unwrap();
    world.start(HIS_GATEWAY);
    invitations.iter().for_each(|(user, invitation)| world.join(user, invitation.trim()));

    OTHER_GATEWAYS.iter().for_each(|gateway| world.start(gateway));
    wait_until("all has been heard", || known(&world, AUTHORITY).member(peer(BOB)).is_some());
    let is_welcome = |world: &World, user| {
        let holder = world.credentials(user).holder();
        [AUTHORITY, HIS_GATEWAY].map(|at| world.credentials(at).check_holder(&holder).is_ok())
    };
    assert_eq!([eve, BOB].map(|user| is_welcome(&world, user)), [[false; 2], [true; 2]]);
    world.join(eve, invite(&world, &format!("{eve} --existing")).trim());
    wait_until("a new invitation holds", || is_welcome(&world, eve) == [true; 2]);
}

#[test]
fn a_users_jobs_end_with_the_gateway_that_has_only_renewed_her() {
    let mut world = World::whole("");
    let (partner, other) = ("b/gateway/g1", "b/user/other");
    world.add(partner);
    for user in [other, BOB] {
        world.join(user, world.run(HIS_GATEWAY, &format!("gridspan invite {user}")).trim());
        world.run(user, "gridspan submit --id night --tasks 1 --reduce concat -- sleep 600");
    }
    let known = |gateway| world.credentials(gateway).membership().unwrap();
    wait_until("the two have met", || {
        known(partner).member(peer(BOB)).is_some()
            && known(HIS_GATEWAY).member(peer(partner)).is_some()
    });
    world.kill(HIS_GATEWAY);
    let renew = format!("gridspan renew --through {}; echo renewed", world.address(partner));
    wait_to_hear(&world, BOB, &renew, "renewed\n");
    world.start(HIS_GATEWAY);
    let known = |gateway| world.credentials(gateway).membership().unwrap();
    wait_until("they agree again", || known(partner).text() == known(HIS_GATEWAY).text());
    world.run(HIS_GATEWAY, &format!("gridspan revoke {partner}"));
    wait_until("only the other user's job is left", || {
        let jobs = said(&world.shell(AUTHORITY, "gridspan queue list").output().unwrap());
        jobs.contains("other") && !jobs.contains("bob")
    });
}
