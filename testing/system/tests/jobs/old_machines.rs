//! `--local` protects the user's files on a machine that allows no overlay, or no namespaces.

use crate::own_files::alone;

/// As [`alone`], where no further mount namespace can be made. The limit is its user namespace's own.
#[track_caller]
fn without_namespaces(script: &str) -> String {
    alone(&format!("echo 0 >/proc/sys/user/max_mnt_namespaces\n{script}"))
}

#[test]
fn a_kernel_that_empties_tmp_spares_a_named_folder_although_scratch_space_is_on_an_overlay() {
    let printed = alone(
        "mkdir qc /mnt/lower /mnt/upper /mnt/work /mnt/scratch; echo picks >qc/picks
         mount -t overlay -o lowerdir=/mnt/lower,upperdir=/mnt/upper,workdir=/mnt/work none /mnt/scratch
         TMPDIR=/mnt/scratch run -j 1 --tasks 2 -o out -- sh -ec \
             'test ! -e /tmp/part; echo ok >$0/log; rm -rf /tmp/* || :; : >/tmp/part; echo' $PWD/qc
         cat qc/*",
    );
    assert_eq!(printed, "ok\npicks\n");
}

#[test]
fn without_namespaces_a_kernel_changes_only_its_own_files_in_tmp_and_none_of_the_jobs() {
    let printed = without_namespaces(
        "echo ab >/tmp/line.su; echo notes >/tmp/notes; echo fast >/mnt/model
         run -j 1 -i /tmp/line.su --split bytes:1 -b m=/mnt/model -o out -- sh -c \
             'cat >/tmp/work; mkdir /tmp/in; mv /tmp/work /tmp/in; cat /tmp/in/work
              echo slow >$0; rm $0; mv /tmp/notes .; rm -rf /tmp/*; test ! -e /tmp/in' {m}
         cat out /tmp/line.su /tmp/notes /mnt/model",
    );
    assert_eq!(printed, "ab\nab\nnotes\nfast\n");
}

#[test]
fn without_namespaces_a_kernel_fails_rather_than_take_anothers_file_in_tmp_for_its_own() {
    let printed = without_namespaces(
        "echo trial >/tmp/work
         run --tasks 1 -o out -- sh -c 'echo shot >/tmp/work; cat /tmp/work' 2>&1 || cat /tmp/work",
    );
    assert!(printed.contains("$TMPDIR") && printed.ends_with("\ntrial\n"), "{printed}");
}

#[test]
fn nor_does_it_read_what_earlier_chunks_have_left_there_although_all_may_add_to_a_log() {
    let printed = without_namespaces(
        "four() { run -j 1 --tasks 4 -o out -- sh -ec \"$1\" 2>said && cat out || grep -o '.TMPDIR' said; }
         four 'echo $GRIDSPAN_CHUNK >>/tmp/rows; cat /tmp/rows'
         four 'test -e /tmp/shot || echo $GRIDSPAN_CHUNK >/tmp/shot; cat /tmp/shot'
         four 'date >>/tmp/log; : >/tmp/own; echo $GRIDSPAN_CHUNK >>/tmp/own; cat /tmp/own'",
    );
    assert_eq!(printed, "$TMPDIR\n$TMPDIR\n0\n1\n2\n3\n");
}

#[test]
fn it_may_read_a_file_there_that_it_has_first_tried_to_open_for_update_as_fortran_does() {
    let printed = without_namespaces(
        "echo fast >/tmp/model; run --tasks 1 -o /dev/stdout -- sh -c 'cat <>$0 || cat $0' /tmp/model",
    );
    assert_eq!(printed, "fast\n");
}
