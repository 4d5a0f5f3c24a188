//! The user's variables that ranks get without `-x`, as under `srun`.

use std::{env, ffi::OsStr, path::Path};

use gridspan_model::mpi::Inherited;

/// These describe the user's machine, session or allocation, and would mislead a rank on another.
const OF_THE_HOST: [&str; 39] = [
    "_",
    "HOME",
    "PWD",
    "OLDPWD",
    "SHLVL",
    "SHELL",
    "HOST",
    "HOSTNAME",
    "HOSTTYPE",
    "MACHTYPE",
    "OSTYPE",
    "USER",
    "LOGNAME",
    "MAIL",
    "TMPDIR",
    "DISPLAY",
    "WAYLAND_DISPLAY",
    "XAUTHORITY",
    "TERM",
    "COLUMNS",
    "LINES",
    "LS_COLORS",
    "STY",
    "KRB5CCNAME",
    "SESSION_MANAGER",
    "HTTP_PROXY",
    "HTTPS_PROXY",
    "FTP_PROXY",
    "ALL_PROXY",
    "NO_PROXY",
    "GOMP_CPU_AFFINITY",
    "GPU_DEVICE_ORDINAL",
    "ZE_AFFINITY_MASK",
    "UCX_NET_DEVICES",
    "FI_TCP_IFACE",
    "NCCL_SOCKET_IFNAME",
    "NCCL_IB_HCA",
    "MPI_LOCALNRANKS",
    "MPI_LOCALRANKID",
];

const PREFIXES_OF_THE_HOST: [&str; 19] = [
    "GRIDSPAN_",
    "SSH_",
    "XDG_",
    "DBUS_",
    "SUDO_",
    "TMUX",
    "GPG_",
    "SLURM",
    "SRUN_",
    "PBS_",
    "LSB_",
    "SGE_",
    "PMI_",
    "PMIX_",
    "HWLOC_",
    "OMPI_COMM_",
    "OMPI_APP_",
    "OMPI_MCA_ess",
    "OMPI_MCA_orte_",
];

/// These are the host's if they hold a path. A solver may mean a temperature.
const TEMPORARY_FOLDERS: [&str; 3] = ["TMP", "TEMP", "TEMPDIR"];

/// Solvers use these prefixes too, so they are the host's only beside a variable of that launcher.
const PREFIXES_OF_LAUNCHERS: [(&str, &str); 2] = [("FLUX_", "FLUX_URI"), ("HYDRA_", "PMI_RANK")];

/// A name with one of these anywhere in it looks like a secret's.
const SECRET_STEMS: [&str; 7] =
    ["SECRET", "PASSWORD", "PASSWD", "PASSPHRASE", "CREDENTIAL", "APIKEY", "PRIVATEKEY"];

/// So does a name with one of these between its underscores. They are parts of harmless words too.
const SECRET_WORDS: [&str; 8] = ["KEY", "PASS", "PWD", "AUTH", "COOKIE", "PAT", "JWT", "CREDS"];

/// The user's variables, sorted into those that ranks get and those that they do not.
#[derive(Default)]
pub struct Variables {
    pub inherited: Inherited,
    /// The names of those that look secret or are not UTF-8. The user is told.
    pub withheld: Vec<String>,
}

impl Variables {
    /// Leaves out those that `-x` has `exported`.
    pub fn of_user(exported: &[(String, String)]) -> Self {
        let mut sorted = Self::default();
        for (name, value) in env::vars_os() {
            let name = name.to_string_lossy().into_owned();
            let is_set = |name: &str| env::var_os(name).is_some();
            if is_of_the_host(&name, &value, is_set)
                || exported.iter().any(|(other, _)| *other == name)
            {
                continue;
            }
            match value.into_string().ok().filter(|value| !looks_secret(&name, value)) {
                Some(value) => _ = sorted.inherited.0.insert(name, value),
                None => sorted.withheld.push(name),
            }
        }
        sorted.withheld.sort();
        sorted
    }
}

fn is_of_the_host(name: &str, value: &OsStr, is_set: impl Fn(&str) -> bool) -> bool {
    let is_proxy = name.ends_with("_proxy");
    OF_THE_HOST.iter().any(|&known| known == name || is_proxy && known.eq_ignore_ascii_case(name))
        || TEMPORARY_FOLDERS.contains(&name) && Path::new(value).is_absolute()
        || PREFIXES_OF_LAUNCHERS.iter().any(|(prefix, own)| name.starts_with(prefix) && is_set(own))
        || PREFIXES_OF_THE_HOST.iter().any(|prefix| name.starts_with(prefix))
        || name.ends_with("_VISIBLE_DEVICES")
}

fn looks_secret(name: &str, value: &str) -> bool {
    if name.starts_with("OMPI_MCA_") || name.starts_with("MPIR_CVAR_") {
        return false;
    }
    let name = name.to_ascii_uppercase();
    let is_secret_word = |word: &str| SECRET_WORDS.contains(&word) || word.ends_with("TOKEN");
    let has_password = |url: &str| {
        let authority = url.split(['/', ' ']).next().unwrap_or_default();
        authority.split_once('@').is_some_and(|(user, _)| user.contains(':'))
    };
    SECRET_STEMS.iter().any(|stem| name.contains(stem))
        || name.split('_').any(is_secret_word)
        || value.contains("PRIVATE KEY-----")
        || value.split("://").skip(1).any(has_password)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_solvers_variables_are_not_taken_for_the_hosts() {
        let stays = |name, value: &str| is_of_the_host(name, value.as_ref(), |_| false);
        for name in ["temp", "TEMP", "lines", "FLUX_LIMITER", "HYDRA_CFL"] {
            assert!(!stays(name, "350"), "{name}");
        }
        assert!(stays("TEMP", "/scratch") && stays("LINES", "24") && stays("http_proxy", "gate"));
        assert!(is_of_the_host("FLUX_JOB_ID", "1".as_ref(), |it| it == "FLUX_URI"));
    }

    #[test]
    fn secrets_are_told_from_settings_by_name_and_by_value() {
        for name in ["GITHUB_TOKEN", "AWS_SECRET_ACCESS_KEY", "PGPASSWORD", "api_key", "MYSQL_PWD"]
        {
            assert!(looks_secret(name, "x"), "{name}");
        }
        for name in ["PETSC_OPTIONS", "TOKENIZERS_PARALLELISM", "BYPASS_IO", "GIT_AUTHOR_NAME"] {
            assert!(!looks_secret(name, "x"), "{name}");
        }
        assert!(looks_secret("DATABASE", "postgres://ada:hunter2@db/surveys"));
        assert!(!looks_secret("DATABASE", "postgres://db:5432/surveys@2"));
    }
}
