//! The user's variables that ranks get without `-x`, as under `srun`.

use std::env;

use gridspan_model::mpi::Inherited;

/// These describe the user's machine, session or allocation, and would mislead a rank on another.
const OF_THE_HOST: [&str; 42] = [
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
    "TMP",
    "TEMP",
    "TMPDIR",
    "TEMPDIR",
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

const PREFIXES_OF_THE_HOST: [&str; 21] = [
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
    "FLUX_",
    "PMI_",
    "PMIX_",
    "HYDRA_",
    "HWLOC_",
    "OMPI_COMM_",
    "OMPI_APP_",
    "OMPI_MCA_ess",
    "OMPI_MCA_orte_",
];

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
            if is_of_the_host(&name) || exported.iter().any(|(other, _)| *other == name) {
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

fn is_of_the_host(name: &str) -> bool {
    OF_THE_HOST.iter().any(|known| known.eq_ignore_ascii_case(name))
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
