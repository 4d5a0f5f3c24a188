//! Knows by their names the files of an MPI, and of the drivers of fabrics and GPUs. Each site has its own.

use std::path::Path;

use super::scope::INSTALLED;

/// Without `lib`, and without any version.
const LIBRARIES: &str = "mpi mpi_abi mpi_cxx mpi_f mpi_ilp mpi_java mpi_mpifh mpi_mt mpi_usempi \
    mpi_usempif mpi_usempi_ignore_tkr mpi_ibm mpi_amd mpi_aocc mpi_cray mpi_gnu mpi_intel mpi_nvidia \
    mpi_gtl_cuda mpi_gtl_hsa mpich mpichcxx mpichf mpichfort mpicxx mpifort mpifort_amd mpifort_aocc \
    mpifort_cray mpifort_gnu mpifort_intel mpifort_nvidia open-pal open-rte prrte pmi pmix hwloc \
    event_core event_pthreads xpmem ucp ucs uct ucm fabric ibverbs rdmacm psm psm_infinipath psm3-fi \
    psmx2-fi cuda hsa-runtime hsa-amd-aqlprofile hsakmt";

/// Open MPI and NVIDIA's driver have dozens each, under a name that is theirs alone.
const FAMILIES: [&str; 2] = ["mca_common_", "nvidia-"];

/// The names of an MPI's programs, and of its folders of settings and plug-ins.
const PARTS: [&str; 16] = [
    "openmpi-mca-params.conf",
    "pmix-mca-params.conf",
    "mpirun",
    "mpiexec",
    "mpiexec.hydra",
    "hydra_pmi_proxy",
    "orterun",
    "orted",
    "prterun",
    "prted",
    "openmpi",
    "prte",
    "pmix",
    "ucx",
    "libfabric",
    "libibverbs",
];

/// A part of the name of each plug-in in those folders.
const PLUG_INS: [&str; 5] = ["mca_", "libompi", "libuc", "-fi.", "-rdmav"];

pub fn is_mpi_or_driver(path: &Path) -> bool {
    let is_part = |part: &Path| {
        let holds_parts = |folder: &Path| INSTALLED.iter().any(|name| folder.ends_with(name));
        PARTS.iter().any(|name| part.ends_with(name)) && part.parent().is_some_and(holds_parts)
    };
    let is_listed = |name: &str| {
        LIBRARIES.split(' ').any(|listed| listed == name)
            || FAMILIES.iter().any(|family| name.starts_with(family))
    };
    // A program that was built for one MPI often lies in a folder with that MPI's name too.
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_in_part = |folder: &Path| {
        let has_settings = folder
            .parent()
            .is_some_and(|top| ["etc", "share", "include"].iter().any(|name| top.ends_with(name)));
        is_part(folder)
            && (has_settings
                || INSTALLED.contains(&&*name)
                || PLUG_INS.iter().any(|mark| name.contains(mark)))
    };
    library_name(path).is_some_and(is_listed)
        || is_part(path)
        || path.parent().is_some_and(is_in_part)
}

/// `event_core` for `libevent_core-2.1.so.7`.
fn library_name(path: &Path) -> Option<&str> {
    let (name, _) = path.file_name()?.to_str()?.strip_prefix("lib")?.split_once(".so")?;
    Some(name.trim_end_matches(|letter: char| letter.is_ascii_digit() || "-_.".contains(letter)))
}
