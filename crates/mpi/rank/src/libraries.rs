//! Finding a program's MPI library, and telling whether two can share a job.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use gridspan_model::mpi::Abi;
use serde::{Deserialize, Serialize};

/// What decides an MPI's wire format. All ranks of a job must have the same, but it does not matter
/// who compiled it, or where it is installed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    /// The vendor's own, also if the program calls it through the standard one.
    pub abi: Abi,
    pub version: String,
    /// The processor's architecture and, for MPICH, its device and the version of UCX.
    details: String,
}

impl Build {
    /// `description` is what `MPI_Get_library_version` returns.
    pub fn new(abi: Abi, description: &str, ucx_version: Option<&str>) -> Self {
        let field = |name: &str| description.lines().find_map(|it| it.strip_prefix(name));
        let abi = match abi {
            Abi::Standard if description.starts_with("Open MPI") => Abi::OpenMpi,
            Abi::Standard => Abi::Mpich,
            own => own,
        };
        let version = field("Open MPI v").and_then(|rest| rest.split(',').next());
        let version = version.or(field("MPICH Version:")).or(description.lines().next());
        let mut details = vec![std::env::consts::ARCH.to_owned()];
        if abi == Abi::Mpich {
            details.extend(field("MPICH Device:").map(|device| device.trim().to_owned()));
            details.extend(ucx_version.map(|version| format!("UCX {version}")));
        }
        Self {
            abi,
            version: version.unwrap_or_default().trim().into(),
            details: details.join(", "),
        }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // Other vendors of an ABI have their names in their versions.
        if self.version.starts_with(|first: char| first.is_ascii_digit()) {
            write!(f, "{} ", self.abi)?;
        }
        write!(f, "{} ({})", self.version, self.details)
    }
}

/// A virtual or a Conda environment has one of these.
pub const ENVIRONMENT_MARKS: [&str; 2] = ["pyvenv.cfg", "conda-meta"];

/// The MPI that is installed in the virtual or Conda environment whose `bin` holds `program`. One
/// MPI may have two ABIs.
pub fn library_of_environment(program: &Path, preferred: Option<Abi>) -> Option<(Abi, PathBuf)> {
    // The program itself is a link that leads out of the environment.
    let prefix = program.parent()?.canonicalize().ok()?.parent()?.to_owned();
    ENVIRONMENT_MARKS.into_iter().find(|mark| prefix.join(mark).exists())?;
    let libraries = Abi::libraries().map(|(abi, name)| (abi, prefix.join("lib").join(name)));
    libraries.filter(|(_, path)| path.is_file()).min_by_key(|&(abi, _)| Some(abi) != preferred)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_differ_by_version_and_device_and_not_by_who_compiled_them() {
        let open = |text| Build::new(Abi::OpenMpi, text, Some("1.13.1"));
        let debians = open("Open MPI v4.1.4, package: Debian OpenMPI, ident: 4.1.4");
        assert_eq!(debians, open("Open MPI v4.1.4, package: Open MPI ann@oslo, ident: 4.1.4"));
        assert_ne!(debians, open("Open MPI v4.1.5, package: Debian OpenMPI, ident: 4.1.5"));

        let mpich = |device: &str, compiler: &str, ucx| {
            let text =
                format!("MPICH Version:\t4.0.2\nMPICH Device:\t{device}\nMPICH CC:\t{compiler}");
            Build::new(Abi::Mpich, &text, Some(ucx))
        };
        assert_eq!(mpich("ch4:ucx", "gcc", "1.13.1"), mpich("ch4:ucx", "clang -O3", "1.13.1"));
        assert_ne!(mpich("ch4:ucx", "gcc", "1.13.1"), mpich("ch4:ofi", "gcc", "1.13.1"));
        assert_ne!(mpich("ch4:ucx", "gcc", "1.13.1"), mpich("ch4:ucx", "gcc", "1.20.0"));
        let other = Build::new(Abi::STANDARD, "Acme MPI 7\n", None);
        assert!(other.to_string().starts_with("Acme MPI 7 ("));
    }
}
