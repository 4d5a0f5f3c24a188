//! The variables that choose an MPI's transports. The user's and the operator's own come first.

use gridspan_rank::protocol::{NATIVE_VARIABLE, SPIN_VARIABLE};

use crate::Interconnect;

/// The longest message that leaves without waiting for its receiver, with room for a header. That
/// wait is a round trip, in which even a slow link carries more than this. A rank may have to hold
/// one such message from every other, so the limit is no higher.
const EAGER_BYTES: usize = 257 << 10;

/// Where a rank's peers are, and what this node has for reaching them.
pub struct Transports<'a> {
    pub interconnect: &'a Interconnect,
    /// The one for TCP.
    pub interface: &'a str,
    pub shares_memory: bool,
    /// Whether the ranks here may read each other's memory, which saves a copy.
    pub may_trace: bool,
    pub spans_nodes: bool,
    pub spans_sites: bool,
}

impl Transports<'_> {
    pub fn settings(&self) -> Vec<(&'static str, String)> {
        let Self { interconnect, interface, shares_memory, spans_sites, .. } = *self;
        let ports = if spans_sites { &interconnect.distinct_ports } else { &interconnect.ports };
        // With no tunnel to serve, the MPI chooses as it does under its own launcher.
        let is_free = !spans_sites && (interconnect.is_automatic() || !ports.is_empty());
        let may_use_rdma = !ports.is_empty() || (is_free && interconnect.has_rdma);
        // Only a message on a socket wakes a rank that sleeps.
        let spins = shares_memory || may_use_rdma;

        let mut settings = Vec::new();
        let mut set = |name, value: &str| settings.push((name, value.to_owned()));
        set("OMPI_MCA_btl_tcp_if_include", interface);
        set("FI_TCP_IFACE", interface);
        if !ports.is_empty() {
            set("UCX_NET_DEVICES", &format!("{},{interface}", ports.join(",")));
            set("OMPI_MCA_btl_openib_if_include", &ports.join(","));
        } else if !may_use_rdma {
            set("UCX_NET_DEVICES", interface);
        }
        match (shares_memory, self.may_trace) {
            // Another node may be on this host.
            (false, _) => set("UCX_TLS", "^sm"),
            (true, false) => set("UCX_TLS", "^cma,posix"),
            (true, true) => {}
        }
        if !self.may_trace {
            set("OMPI_MCA_btl_vader_single_copy_mechanism", "none");
            set("OMPI_MCA_smsc", "^cma");
            set("MPIR_CVAR_CH4_CMA_ENABLE", "0");
        }
        if !is_free {
            // Only TCP goes through the tunnel. `ob1` chooses a transport for each peer.
            set("OMPI_MCA_pml", "ob1");
            set("FI_PROVIDER", "tcp");
            // Open MPI 5's other way asks the kernel for a route, and none leads to another site.
            set("OMPI_MCA_reachable", "weighted");
            if may_use_rdma {
                // That leaves `openib`, which Open MPI 5 lacks. These cannot tell the sites apart.
                set("OMPI_MCA_btl", "^ofi,portals4,uct,ugni,usnic");
                set("OMPI_MCA_btl_openib_allow_ib", "1");
            } else {
                set("OMPI_MCA_btl", if shares_memory { "vader,tcp,self" } else { "tcp,self" });
            }
        } else if may_use_rdma || !self.spans_nodes {
            set(NATIVE_VARIABLE, "1");
        }
        // Otherwise a rank with no connection yet spins for 10 ms between its polls. But a poll
        // takes longer than a message through shared memory. In microseconds.
        set("OMPI_MCA_mpi_event_tick_rate", if spins { "200" } else { "1" });
        if spins {
            set(SPIN_VARIABLE, "1");
        }
        if spans_sites {
            for name in [
                "OMPI_MCA_btl_tcp_eager_limit",
                "OMPI_MCA_btl_tcp_max_send_size",
                "UCX_RNDV_THRESH",
            ] {
                set(name, &EAGER_BYTES.to_string());
            }
        }
        settings
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// What UCX and Open MPI are held to on a host with two ports, of which the second has a subnet
    /// prefix of its own, and whether ranks spin.
    fn chosen(names: &[&str], spans_sites: bool) -> [String; 3] {
        let classes = tempfile::tempdir().unwrap();
        for (port, gid) in [(1, "fe80:0000:0000:0000:1"), (2, "fec0:0000:0000:0007:1")] {
            let gids = classes.path().join(format!("infiniband/mlx5_0/ports/{port}/gids"));
            fs::create_dir_all(&gids).unwrap();
            fs::write(gids.join("0"), gid).unwrap();
        }
        let names = Vec::from_iter(names.iter().map(|it| it.to_string()));
        let transports = Transports {
            interconnect: &Interconnect::find_in(classes.path(), &names).unwrap(),
            interface: "lo",
            shares_memory: false,
            may_trace: true,
            spans_nodes: true,
            spans_sites,
        };
        let settings = transports.settings();
        ["UCX_NET_DEVICES", "OMPI_MCA_pml", SPIN_VARIABLE].map(|name| {
            settings.iter().find(|it| it.0 == name).map(|it| it.1.clone()).unwrap_or_default()
        })
    }

    #[test]
    fn a_job_at_one_site_gets_what_the_operator_names_and_otherwise_the_mpis_own_choice() {
        assert_eq!(chosen(&[], false), ["", "", "1"]);
        assert_eq!(chosen(&["mlx5_0:1"], false), ["mlx5_0:1,lo", "", "1"]);
        assert_eq!(chosen(&["lo"], false), ["lo", "ob1", ""]);
    }

    #[test]
    fn a_job_across_sites_uses_only_named_ports_that_another_site_cannot_be_mistaken_for() {
        assert_eq!(chosen(&[], true), ["lo", "ob1", ""]);
        assert_eq!(chosen(&["mlx5_0:1"], true), ["lo", "ob1", ""]);
        assert_eq!(chosen(&["mlx5_0:1", "mlx5_0:2"], true), ["mlx5_0:2,lo", "ob1", "1"]);
    }

    #[test]
    fn a_device_that_the_host_lacks_is_refused_by_name() {
        let error = Interconnect::find(&["ib77".into()]).unwrap_err();
        assert!(error.to_string().contains("no `ib77`"));
    }
}
