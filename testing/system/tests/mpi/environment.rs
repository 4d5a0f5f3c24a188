//! Ranks and kernels run what the user's shell would, or the job is refused.

use crate::User;

/// The checks share one lab. The user works in a folder that no node can see.
#[test]
fn the_users_variables_programs_and_environments_reach_the_nodes() {
    let user = &User::at("north");
    let home = user.run("mktemp -d");
    let enter = format!("export HOME={}; cd; mkdir -p job; cd job", home.trim());
    let run = &|script: &str| user.run(&format!("set -e; {enter}; {script}"));
    variables_reach_ranks_but_are_no_part_of_the_job(run);
    a_program_on_the_path_runs_or_is_refused(run);
    a_library_in_the_rpath_is_not_replaced_by_the_systems(run);
    a_virtual_environment_is_used_wherever_it_is(run);
    only_folders_that_ranks_may_search_need_a_mount(run);
    let job = "gridspan mpirun -n 1 --sites east sh -c 'ulimit -s'";
    assert_eq!(run(&format!("ulimit -S -s $(ulimit -H -s); {job}")), run("ulimit -H -s"));
    run("rm -r $HOME");
}

fn variables_reach_ranks_but_are_no_part_of_the_job(run: &dyn Fn(&str) -> String) {
    let job =
        "gridspan mpirun --id set -n 1 --sites east sh -c 'echo $SOLVER,$API_TOKEN,$SLURM_JOB_ID'";
    let said = run(&format!("SOLVER=tight API_TOKEN=hunter2 SLURM_JOB_ID=7 {job} 2>&1"));
    assert!(
        said.ends_with("tight,,\n") && said.contains("API_TOKEN") && !said.contains("hunter2"),
        "{said}"
    );
    assert_eq!(run(&format!("SOLVER=loose {job}")), "tight,,\n");
    assert!(!run("gridspan status set --json").contains("tight"));
    assert_eq!(
        run("API_TOKEN=given gridspan mpirun -n 1 -x API_TOKEN printenv API_TOKEN"),
        "given\n"
    );
}

fn a_program_on_the_path_runs_or_is_refused(run: &dyn Fn(&str) -> String) {
    run("mkdir ~/bin; printf '#!/bin/sh\\necho mine\\n' >~/bin/uname; chmod +x ~/bin/uname");
    let ranks = "PATH=~/bin:$PATH gridspan mpirun -n 1 --sites east";
    assert_eq!(run(&format!("{ranks} uname; {ranks} sh -c 'u=una; ${{u}}me'")), "mine\nmine\n");
    let kernel = "PATH=~/bin:$PATH gridspan run --tasks 1 --reduce concat -o out >/dev/null";
    let said = run(&format!("exec 2>&1; ! {kernel} -- sh -c uname"));
    assert!(said.contains("your shell would run"), "{said}");
    assert_eq!(run(&format!("{kernel} --software none -- uname; cat out")), "Linux\n");
}

fn a_library_in_the_rpath_is_not_replaced_by_the_systems(run: &dyn Fn(&str) -> String) {
    run(r#"mkdir ~/lib
        echo 'char *zlibVersion(void) { return "mine"; }' | cc -shared -fPIC -o ~/lib/libz.so.1 -xc -
        echo 'char *zlibVersion(void); int puts(const char *); int main() { puts(zlibVersion()); }' >z.c
        cc -o z z.c -L$HOME/lib -l:libz.so.1 -Wl,-rpath,$HOME/lib"#);
    assert_eq!(run("gridspan mpirun -n 1 --sites east ./z"), "mine\n");
}

fn a_virtual_environment_is_used_wherever_it_is(run: &dyn Fn(&str) -> String) {
    run("printf '#!/usr/bin/env python3\\nimport only_here\\n' >x.py; chmod +x x.py");
    for env in ["env", "../outside"] {
        run(&format!(
            "/usr/bin/python3 -m venv --without-pip {env}
             echo 'print(\"{env}\")' >$(echo {env}/lib/*/site-packages)/only_here.py"
        ));
        let ranks = "gridspan mpirun -n 1 --sites east";
        let kernel = "gridspan run --tasks 1 --reduce concat -o out >/dev/null --";
        let by_path = format!("{env}/bin/python x.py");
        for line in [
            format!("{ranks} {by_path}"),
            format!(". {env}/bin/activate; {ranks} ./x.py"),
            format!(". {env}/bin/activate; {kernel} ./x.py; cat out"),
            format!("{kernel} {env}/bin/python -c 'import only_here'; cat out"),
        ] {
            assert_eq!(run(&line), format!("{env}\n"), "{line}");
        }
    }
}

fn only_folders_that_ranks_may_search_need_a_mount(run: &dyn Fn(&str) -> String) {
    let job = "gridspan mpirun --no-shared-folder -n 1 --sites east echo ran";
    let enter = "mkdir -p ~/tool ~/empty; cd ~/empty";
    assert_eq!(run(&format!("{enter}; PYENV_HOOK_PATH=~/tool MANPATH=~/tool {job}")), "ran\n");
    for name in ["HDF5_PLUGIN_PATH", "SOLVER_HOOK_PATH"] {
        let said = run(&format!("{enter}; ! {name}=~/tool {job} 2>&1"));
        assert!(said.contains("cannot see without a shared folder"), "{said}");
    }
}
