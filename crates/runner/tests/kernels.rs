//! Real programs under the runner.

use std::{
    fs,
    io::{Read, Seek, Write},
    path::Path,
    time::Duration,
};

use gridspan_model::job::{Kernel, Program};
use gridspan_runner::{Error, Runner, Setup};
use tempfile::TempDir;

fn setup(folder: &Path, script: &str) -> Setup {
    for name in ["home", "scratch"] {
        fs::create_dir_all(folder.join(name)).unwrap();
    }
    fs::write(folder.join("home/key.pem"), "secret").unwrap();
    fs::write(folder.join("model"), "velocities").unwrap();
    Setup {
        kernel: Kernel {
            arguments: vec!["-c".into(), script.into()],
            environment: vec![("FOLDER".into(), folder.to_str().unwrap().into())],
            ..Kernel::installed("sh")
        },
        files: vec![("model".into(), folder.join("model"))],
        chunks: 9,
        site: "north".parse().unwrap(),
        scratch: folder.join("scratch"),
        hidden: vec![folder.join("home")],
        environment_file: None,
    }
}

async fn output(runner: &Runner, chunk: u64) -> Result<String, Error> {
    let (mut input, mut output) = (tempfile::tempfile()?, tempfile::tempfile()?);
    input.write_all(b"traces")?;
    runner.run(chunk, &input, &output).await?;
    let mut text = String::new();
    output.rewind()?;
    output.read_to_string(&mut text)?;
    Ok(text)
}

async fn run(script: &str) -> Result<String, Error> {
    let folder = TempDir::new()?;
    output(&Runner::new(setup(folder.path(), script)), 4).await
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

#[tokio::test]
async fn a_kernel_gets_its_chunk_its_files_and_a_clean_environment() {
    let script = "cat - {model}; echo ${GRIDSPAN_CHUNK} $GRIDSPAN_CHUNKS $GRIDSPAN_SITE {x}; \
                  ls -A; env | grep -c CARGO; ulimit -c; echo kept > file; cat $TMPDIR/file";
    assert_eq!(run(script).await.unwrap(), "tracesvelocities4 9 north {x}\n0\n0\nkept\n");
}

#[tokio::test]
async fn a_failure_says_how_it_ended_and_what_it_said_last() {
    let fault = run("seq 100000 >&2; echo no model >&2; exit 7").await.unwrap_err().to_string();
    assert!(fault.contains("code 7") && fault.ends_with("100000\nno model"), "{fault}");
    assert!(fault.len() < 5000);
    let fault = run("kill -SEGV $$").await.unwrap_err().to_string();
    assert!(fault.contains("SIGSEGV"), "{fault}");
}

#[tokio::test]
async fn a_kernel_that_hangs_is_timed_out() {
    let folder = TempDir::new().unwrap();
    let mut setup = setup(folder.path(), "sleep 1000");
    setup.kernel.timeout = Some(Duration::from_millis(100));
    let fault = output(&Runner::new(setup), 0).await.unwrap_err().to_string();
    assert!(fault.contains("timeout of 100ms"), "{fault}");
}

const ESCAPE: &str = "setsid sh -c 'sleep 1000 & echo $! > draft; mv draft pid; wait' & \
                      until [ -e pid ]; do sleep 0.01; done";

#[tokio::test]
async fn a_daemon_does_not_outlive_the_kernel_that_started_it() {
    let pid = run(&format!("{ESCAPE}; cat pid")).await.unwrap();
    assert!(!Path::new("/proc").join(pid.trim()).exists());
}

#[tokio::test]
async fn abandoning_a_chunk_kills_everything_that_it_started() {
    let folder = TempDir::new().unwrap();
    let script = format!("{ESCAPE}; cp pid $FOLDER/draft; mv $FOLDER/draft $FOLDER/pid; wait");
    let (runner, file) = (Runner::new(setup(folder.path(), &script)), folder.path().join("pid"));
    tokio::select! {
        outcome = output(&runner, 0) => panic!("{outcome:?}"),
        () = until(|| file.exists()) => {}
    }
    let process = Path::new("/proc").join(fs::read_to_string(file).unwrap().trim());
    until(|| !process.exists()).await;
    assert_eq!(fs::read_dir(folder.path().join("scratch")).unwrap().count(), 0);
}

#[tokio::test]
async fn the_key_is_out_of_reach_wherever_the_system_can_isolate() {
    let script = "key=$FOLDER/home/key.pem; cat $key /proc/$PPID/root$key; \
                  ln -s $key soft; ln $key hard; mv $FOLDER/home .; cat soft hard home/*; true";
    assert_eq!(run(script).await.unwrap().contains("secret"), !gridspan_runner::can_isolate());
}

/// This test's own executable, started again, is the kernel.
#[tokio::test]
async fn a_long_lived_kernel_lives_until_it_fails() {
    if let Ok(mut chunks) = gridspan_kernel::Chunks::open() {
        let mut taken = 0;
        while let Some(mut chunk) = chunks.take().unwrap() {
            assert!(chunk.number != 5, "unlucky");
            taken += 1;
            std::io::copy(&mut chunk.input, &mut chunk.output).unwrap();
            write!(chunk.output, " {} {taken}", chunk.number).unwrap();
        }
        return;
    }
    let folder = TempDir::new().unwrap();
    let mut setup = setup(folder.path(), "");
    setup.files.push(("me".into(), std::env::current_exe().unwrap()));
    setup.kernel.program = Program::Sent("me".into());
    setup.kernel.arguments = vec!["long_lived".into(), "--nocapture".into()];
    setup.kernel.long_lived = true;
    let runner = Runner::new(setup);
    assert_eq!(output(&runner, 7).await.unwrap(), "traces 7 1");
    assert_eq!(output(&runner, 2).await.unwrap(), "traces 2 2");
    assert!(output(&runner, 5).await.unwrap_err().to_string().contains("unlucky"));
    assert_eq!(output(&runner, 3).await.unwrap(), "traces 3 1");
}
