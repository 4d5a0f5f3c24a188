//! The options that people type for Open MPI's and MPICH's launchers. Each becomes one of
//! `gridspan mpirun`'s own, or is refused with advice. The parser cannot do this, since it has no long
//! options with a single dash.

use std::ffi::OsString;

/// Options that hold for all of a world's programs, and that become `-x`.
const GLOBAL: [&str; 4] = ["mca", "gmca", "genv", "genvlist"];

/// Rewrites the words that follow `mpirun`, or a `:`, up to the program. `own` knows which options
/// take a value.
pub fn translate(words: Vec<OsString>, own: &clap::Command) -> Result<Vec<OsString>, String> {
    let segments = words.split(|word| word == ":").enumerate();
    let segments = segments.map(|(place, words)| translate_segment(words, place == 0, own));
    Ok(segments.collect::<Result<Vec<_>, _>>()?.join(&OsString::from(":")))
}

fn translate_segment(
    words: &[OsString],
    is_first: bool,
    own: &clap::Command,
) -> Result<Vec<OsString>, String> {
    let (mut rest, mut translated) = (words.iter().cloned(), Vec::new());
    while let Some(word) = rest.next() {
        let Some(option) = word.to_str().filter(|it| it.starts_with('-') && *it != "--") else {
            translated.push(word);
            break;
        };
        let (flag, mut attached) = match option.split_once('=') {
            Some((flag, value)) => (flag, Some(value.to_owned())),
            None => (option, None),
        };
        if !is_first && GLOBAL.contains(&flag.trim_start_matches('-')) {
            return Err(format!("{flag} holds for all programs: put it before the first"));
        }
        let value = || {
            let next = attached.take().or_else(|| rest.next()?.into_string().ok());
            next.ok_or_else(|| format!("{flag} needs a value"))
        };
        match equivalent(flag, value)? {
            Some(words) => translated.extend(words.into_iter().map(OsString::from)),
            None => {
                let has_value = takes_value(own, option);
                translated.push(word);
                translated.extend(rest.by_ref().take(has_value.into()));
            }
        }
    }
    translated.extend(rest);
    Ok(translated)
}

/// `None` for an option that is not another launcher's. `value` takes the option's next value.
fn equivalent(
    flag: &str,
    mut value: impl FnMut() -> Result<String, String>,
) -> Result<Option<Vec<String>>, String> {
    let refuse = |advice: &str| Err(format!("{flag} is not supported: {advice}"));
    let name = flag.trim_start_matches('-');
    let export = if GLOBAL.contains(&name) { "-x" } else { "--env" };
    Ok(Some(match name {
        "np" | "c" => vec!["-n".into(), value()?],
        "npernode" | "ppn" => vec!["-N".into(), value()?],
        "cpus-per-proc" | "cpus-per-rank" => vec!["--cpus".into(), value()?],
        "mca" | "gmca" => vec!["-x".into(), format!("OMPI_MCA_{}={}", value()?, value()?)],
        "genv" | "env" => match value()? {
            both if both.contains('=') => vec![export.into(), both],
            name => vec![export.into(), format!("{name}={}", value()?)],
        },
        "genvlist" | "envlist" => {
            value()?.split(',').map(|name| format!("{export}={name}")).collect()
        }
        "map-by" => return map_by(&value()?).map(Some),
        "bind-to" => match &*value()? {
            "core" => Vec::new(),
            _ => return refuse("each rank is bound to its own cores; give it more with --cpus"),
        },
        "allow-run-as-root" | "use-hwthread-cpus" => Vec::new(),
        "tag-output" | "l" | "prepend-rank" | "report-bindings" | "display-map" => {
            return refuse(
                "leave it out; a rank can print $GRIDSPAN_RANK, $GRIDSPAN_SITE and $GRIDSPAN_CPUS",
            );
        }
        "prtemca" | "launcher" | "bootstrap" | "iface" => {
            return refuse(
                "leave it out; Gridspan starts the ranks, on the network that each site has chosen",
            );
        }
        "oversubscribe" => {
            return refuse(
                "each rank has a core of its own; leave it out, and ask for no more ranks than there are slots",
            );
        }
        "H" | "host" | "hosts" | "f" | "hostfile" | "machinefile" | "rankfile" => {
            return refuse(
                "Gridspan chooses the nodes; narrow its choice with --sites or --require",
            );
        }
        "send" | "output-dir" => {
            return refuse(
                "ranks get your working folder, and all that they write there comes back",
            );
        }
        "wdir" | "wd" => return refuse("ranks work in your own folder; change to it first"),
        "genvall" | "envall" => Vec::new(),
        _ => return Ok(None),
    }))
}

fn map_by(policy: &str) -> Result<Vec<String>, String> {
    let (placement, cores) = match policy.to_ascii_lowercase().rsplit_once(":pe=") {
        Some((placement, cores)) => (placement.to_owned(), vec!["--cpus".into(), cores.to_owned()]),
        None => (policy.to_owned(), Vec::new()),
    };
    let words = match Vec::from_iter(placement.split(':'))[..] {
        ["site" | "round-robin" | "speed"] => ["--map-by", &placement],
        ["core" | "slot"] => ["--map-by", "site"],
        ["ppr", count, "node"] => ["-N", count],
        _ => {
            return Err(format!(
                "--map-by {policy} is not supported: use site, round-robin or speed, with -N for the \
                 ranks on each node and --cpus for the cores of each rank"
            ));
        }
    };
    Ok([words.map(String::from).into(), cores].concat())
}

/// Whether the next word is this option's value.
fn takes_value(own: &clap::Command, option: &str) -> bool {
    own.get_arguments().filter(|it| it.get_action().takes_values()).any(|it| {
        let long = it.get_long().map(|name| format!("--{name}"));
        [long, it.get_short().map(|letter| format!("-{letter}"))].contains(&Some(option.into()))
    })
}

#[cfg(test)]
mod tests {
    use clap::Args;

    use super::*;
    use crate::jobs::mpirun;

    fn translated(line: &str) -> Result<String, String> {
        let own = mpirun::Command::augment_args(clap::Command::new("mpirun"));
        let words = translate(line.split(' ').map(Into::into).collect(), &own)?;
        Ok(words.join(" ".as_ref()).into_string().unwrap())
    }

    #[test]
    fn other_launchers_options_become_ours_but_the_programs_own_are_left_alone() {
        for (typed, meant) in [
            ("-np 8 -ppn 2 ./a -np 3 --mca", "-n 8 -N 2 ./a -np 3 --mca"),
            ("--reproducible --np=8 --bind-to core a", "--reproducible -n 8 a"),
            (
                "--priority -1 --id host --mca a b=c a",
                "--priority -1 --id host -x OMPI_MCA_a=b=c a",
            ),
            ("-genv A 1 -genv B=2 -genvlist C,D a", "-x A=1 -x B=2 -x=C -x=D a"),
            ("-np 1 -env A 1 a -np : -np 2 -envlist B b", "-n 1 --env A=1 a -np : -n 2 --env=B b"),
            ("--map-by ppr:2:node:PE=3 a", "-N 2 --cpus 3 a"),
            ("-n8 -xA=1 --map-by ppr:4:node -- -f", "-n8 -xA=1 -N 4 -- -f"),
        ] {
            assert_eq!(translated(typed).as_deref(), Ok(meant));
        }
    }

    #[test]
    fn those_that_cannot_be_honoured_are_refused_with_advice() {
        for (typed, advice) in [
            ("--bind-to none a", "--cpus"),
            ("--hostfile h a", "--sites"),
            ("--map-by socket:PE=4 a", "--cpus"),
            ("--oversubscribe a", "leave it out"),
            ("-n 1 a : -genv A 1 -n 1 b", "put it before the first"),
            ("--mca btl", "--mca needs a value"),
        ] {
            assert!(translated(typed).unwrap_err().contains(advice), "{typed}");
        }
    }
}
