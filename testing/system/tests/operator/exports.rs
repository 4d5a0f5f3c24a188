//! Another site's export, as a user who cannot see its folders names it.

use crate::world::*;

fn run(input: &str) -> String {
    format!("timeout 120 gridspan run -i {input} --split file --reduce concat -o out -- cat")
}

#[test]
fn a_glob_at_another_site_misses_its_lost_files_however_its_folder_is_spelt() {
    let world = World::whole("");
    world.run(USER, "cd export; mkdir shots; ln -s shots link; echo 1 | tee shots/1 >shots/2");
    world.run(USER, &format!("{}; rm export/shots/2", run("'b:link/*'")));
    for folder in ["shots", "$PWD/export/shots", "$PWD/export/link"] {
        world.fails(USER, &run(&format!("\"b:{folder}/*\"")), "lost files");
    }
    world.run(USER, &run("'b:shots/*' --accept-lost-files"));
    world.run(USER, &run("\"b:$PWD/export/link/*\""));
}

#[test]
fn an_export_may_allow_a_site_that_has_yet_to_join_but_a_user_may_not_ask_for_one() {
    let world = World::whole("");
    world
        .run(USER, "echo 1 >export/shot; echo \"sites = ['b', 'd']\" >export/gridspan-export.toml");
    world.run(USER, &format!("{}; cmp out export/shot", run("b:shot")));
    world.fails(USER, &run("b:shot --sites b,d"), "no site");
}

#[test]
fn the_advice_for_an_export_that_was_emptied_on_purpose_leaves_it_open() {
    let (mut world, node) = (World::whole(""), "b/node/n1");
    world.run(USER, "mkdir own; echo 1 >export/shot1; echo 2 >own/shot2");
    world.join(node, &format!("--export own {}", world.invite("b/node")));
    world.start(node);
    world.wait_for_nodes(4);
    let job = run("'b:shot*' --accept-lost-files");
    world.run(USER, &format!("{job}; grep 2 out; rm own/shot2"));
    let refusal = said(&world.shell(USER, &job).output().unwrap());
    let (_, advice) = refusal.split_once("on purpose, run `").expect(&refusal);
    world.run(USER, advice.split('`').next().unwrap());
    world.run(USER, &format!("echo 3 >own/shot3; {job}; grep 3 out"));
}
