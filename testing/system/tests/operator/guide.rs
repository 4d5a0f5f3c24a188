//! Follows docs/guide/operating.md, word for word, on a lab's empty hosts.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, TestLab, site};

use crate::{BINARY, ROOT, world::said};

/// Each rank lists its host's sockets while it is connected to the other sites. A tunnel has an
/// address in 127.64.0.0/10, and either it or the rank has listened.
const RANKS_KEEP_TO_THE_PORTS: &str = r#"# on oslo-login
export GRIDSPAN_HOME=~/.gridspan
mkdir ports && cd ports
for mpi in openmpi mpich; do
    mpicc.$mpi -o sockets $ROOT/testing/system/tests/operator/sockets.c
    gridspan mpirun -n 3 --map-by round-robin ./sockets | grep "LISTEN\| 127" | tee listed
    awk 'function is_within(address) {
            sub(/.*:/, "", address)
            return $1 == "oslo" ? +address >= 31000 && +address <= 31199 : +address >= 20000 && +address <= 29999
        }
        $2 == "LISTEN" && $5 !~ /^127.0.0.1:/ { listeners++; strays += !is_within($5) }
        $2 == "ESTAB" && $5 ~ /^127.64./ { tunnels++; strays += !is_within($5) && !is_within($6) }
        END { exit strays || listeners < 6 || !tunnels }' listed
done"#;

/// Other sites' hosts cannot reach a gateway in the lab, so a gateway's host plays the thief.
const AN_INVITATION_IS_USELESS_AT_ANOTHER_SITE: &str = r#"# on bergen-gateway1
if gridspan join --home ~/stray - <oslo.secret 2>said; then exit 1; fi
grep "is outside the networks of oslo" said"#;

#[test]
fn a_new_operator_gets_through_the_guide() {
    let topology =
        THREE_SITES.replace("north", "bergen").replace("east", "oslo").replace("west", "perth");
    let lab = TestLab::up_with(BINARY, &topology, |options| options.bare = true);
    // Stands for carrying invitations from host to host.
    let pocket = tempfile::tempdir().unwrap();
    let guide = fs::read_to_string(format!("{ROOT}/docs/guide/operating.md")).unwrap();
    let blocks = guide.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    assert!(blocks.clone().count() >= 8);
    let surveys = ["bergen", "oslo", "perth"]
        .map(|at| format!("{}_SURVEYS={}", at.to_uppercase(), lab.dir(site(at)).display()))
        .join(" ");
    let mut blocks = Vec::from_iter(blocks);
    let watching = blocks.iter().position(|block| block.contains("gridspan doctor")).unwrap();
    blocks.insert(watching + 1, RANKS_KEEP_TO_THE_PORTS);
    blocks.insert(watching + 1, AN_INVITATION_IS_USELESS_AT_ANOTHER_SITE);
    for block in blocks {
        let hosts = block.lines().next().unwrap().strip_prefix("# on ").unwrap();
        for (at, name) in hosts.split(", ").map(|host| host.split_once('-').unwrap()) {
            let host = lab.options().host(site(at), name.parse().ok()).unwrap();
            let (home, pocket) = (lab.folder().disk(&host), pocket.path().display());
            let login = format!(
                "unset GRIDSPAN_HOME GRIDSPAN_SITE; export HOME={} no_proxy='*'; SITE={at} ROOT={ROOT} {surveys}; cd {pocket}",
                home.display()
            );
            let mut shell = lab.exec_on(host.site, host.name, "timeout");
            shell.args(["--foreground", "120", "bash", "-euc", &format!("{login}\n{block}")]);
            let output = shell.output().unwrap();
            assert!(output.status.success(), "at {at}-{name}:\n{block}\n{}", said(&output));
        }
    }
}
