//! Current MPIs run as they come, and only those that can talk to each other share a job.

use std::process::Command;

use gridspan_lab::testing::THREE_SITES;

use crate::{SOURCES, User};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The virtual environment that has this MPI's version 5, from PyPI.
pub fn environment(mpi: &str) -> String {
    assert!(Command::new(format!("{ROOT}/scripts/install-mpis")).status().unwrap().success());
    std::fs::canonicalize(format!("{ROOT}/target/mpis/{mpi}")).unwrap().display().to_string()
}

fn runs_as_it_comes(mpi: &str, name: &str) {
    let (user, venv) = (User::at("north"), environment(mpi));
    let spread = "-n 4 --map-by round-robin";
    user.run(&format!(
        "{venv}/bin/mpicc -o trials {SOURCES}/trials.c; cp {SOURCES}/ring.py .
         cd {SOURCES}/../collectives
         {venv}/bin/mpicc -O2 -pthread -o $OLDPWD/random trials.c movements.c reductions.c requests.c"
    ));
    user.mpirun(&format!("{spread} ./trials talk"));
    user.mpirun(&format!("{spread} sh -c './trials talk'"));
    assert_eq!(user.mpirun(&format!("{spread} ./random 1 30 1")), ["30 trials passed"]);
    assert_eq!(user.mpirun(&format!("{spread} {venv}/bin/python ring.py")), ["3 6"]);

    // The system has an MPI of the same ABI, which would run the script just as well.
    user.run(
        "echo 'from mpi4py import MPI; import re
name, version = re.match(r\"(MPICH|Open MPI)\\D+(...)\", MPI.Get_library_version()).groups()
print(name, version, MPI.COMM_WORLD.size)' > which.py",
    );
    for python in [
        format!("{venv}/bin/python which.py"),
        format!("sh -c '{venv}/bin/python which.py'"),
        format!("--software {venv} python which.py"),
    ] {
        let said = user.mpirun(&format!("{spread} {python}"));
        assert_eq!(said, vec![format!("{name} 5.0 4"); 4], "{python}");
    }
}

#[test]
fn open_mpi_5_runs_as_it_comes() {
    runs_as_it_comes("openmpi", "Open MPI");
}

#[test]
fn mpich_5_runs_as_it_comes() {
    runs_as_it_comes("mpich", "MPICH");
}

#[test]
fn a_program_for_the_standard_abi_runs_on_an_mpi_that_it_brings() {
    let (user, venv) = (User::at("north"), environment("mpich"));
    // Only the software tells the ranks where the library is.
    user.run(&format!(
        "cd {SOURCES}/../collectives
         cc -O2 -pthread -DMPI_ABI -I{venv}/include -o $OLDPWD/random \
             trials.c movements.c reductions.c requests.c {venv}/lib/libmpi_abi.so.1"
    ));
    user.fails("-n 2 ./random 1 30 1", 1, "libmpi_abi.so.1");
    let options = format!("-n 4 --map-by round-robin --software {venv}");
    assert_eq!(user.mpirun(&format!("{options} ./random 1 30 1")), ["30 trials passed"]);
}

#[test]
fn sites_may_compile_one_version_for_themselves_but_other_mpis_are_refused_by_name() {
    let user = User::on(&THREE_SITES.replace("nodes = 2", "nodes = 1, slots = 2"), "north");
    for mpi in ["openmpi", "mpich"] {
        user.compile("mpicc", mpi, "trials.c", &format!("{mpi}-4"));
        user.run(&format!("{}/bin/mpicc -o {mpi}-5 {SOURCES}/trials.c", environment(mpi)));
    }
    // Only north can see the folder with the other build.
    user.run(
        "mkdir lib; objcopy --remove-section .note.gnu.build-id \
         $(ldd openmpi-4 | awk '/libmpi.so/ { print $3 }') lib/libmpi.so.40",
    );
    user.mpirun("-n 3 -x LD_LIBRARY_PATH=$PWD/lib ./openmpi-4 talk");

    for (north, east, words) in [
        ("openmpi-4", "openmpi-5", "east has Open MPI 5.0."),
        ("mpich-4", "mpich-5", "north has MPICH 4.0."),
        ("openmpi-5", "mpich-5", "east has MPICH 5.0."),
    ] {
        let script = format!("[ $GRIDSPAN_SITE = east ] && exec ./{east} hello; ./{north} hello");
        user.fails(&format!("-n 3 --sites north,east sh -c '{script}'"), 1, words);
    }
    user.fails(
        "--sites north -n 1 ./openmpi-5 hello : -n 1 ./mpich-4 hello",
        1,
        "north has MPICH 4.0.",
    );
}

/// Connecting on first use hands MPICH false endpoints, which only the calls that Gridspan wraps can take.
#[test]
fn mpich_connects_on_first_use_unless_it_imports_a_call_of_ucx_that_is_not_wrapped() {
    let user = User::on(&THREE_SITES.replace("nodes = 2", "nodes = 4"), "north");
    let most_connections = |arguments: &str| {
        let counts = user.mpirun(&format!("-n 12 {arguments} connections"));
        counts.iter().map(|count| count.parse::<u32>().unwrap()).max().unwrap()
    };
    user.run(&format!("{}/bin/mpicc -o trials {SOURCES}/trials.c", environment("mpich")));
    assert!(most_connections("./trials") < 11);
    user.compile("mpicc", "mpich", "trials.c", "trials");
    assert!(most_connections("./trials") < 11);

    let other = user.lab.shared().display().to_string();
    user.run(&format!(
        "sed 's/ucp_ep_flush\\x00/ucp_ep_query\\x00/' $(ldd trials | awk '/libmpich.so/ {{ print $3 }}') \
         > {other}/libmpich.so.12"
    ));
    assert!(most_connections(&format!("-x LD_LIBRARY_PATH={other} ./trials")) >= 11);
}
