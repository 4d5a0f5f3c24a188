use std::{env, path::PathBuf, process::Command};

fn main() {
    println!("cargo::rerun-if-changed=src/fault_injection.c");
    let library = PathBuf::from(env::var_os("OUT_DIR").unwrap()).join("fault_injection.so");
    let mut compiler = Command::new(env::var_os("CC").unwrap_or("cc".into()));
    compiler.args(["-O2", "-Wall", "-shared", "-fPIC", "src/fault_injection.c", "-ldl", "-o"]);
    assert!(compiler.arg(library).status().expect("a C compiler is needed").success());
}
