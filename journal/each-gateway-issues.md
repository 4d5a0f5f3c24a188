# Each gateway is its site's issuer, and the root key stays offline

## The problem

In 0.3 one gateway held the only key that could sign. Trying a consortium as its administrators would showed five faults with that one cause.
With that gateway down, no site could bring in nodes, drain itself or revoke its own user. If its own certificate lapsed, no command recovered.
A kernel that read the key became anybody, and the key could not be replaced. A revoked gateway came back with an invitation that it had made
earlier. And since names had no site, one site could take a name that another's export rules trusted.

## The options

| | for | against |
| --- | --- | --- |
| Keep the root on a gateway until all gateways have joined, then move it away | the smallest change | the default leaves it on a host that faces the internet, and every new gateway brings it back |
| One issuer key a site, in the site's secret | the textbook shape | the secret is on every compute node and in Slurm's environment, so a stolen secret would be a stolen issuer. And a thief of one gateway keeps the shared key after that gateway is revoked |
| **Each gateway's own key issues; the secret holds a ticket that certifies that key once** | a stolen secret is spent; revoking a gateway revokes an issuer; a 0.3 gateway is an issuer as it stands | "once" has no central judge: the first key seen under a ticket wins, by gossip |

## What followed from the choice

- **No name constraints.** rustls-webpki applies them to DNS names only, so an issuer limited to one site could still sign a URI of another.
  A check after the library's would have had to prove that it looked at the path that the library chose. So the chain has one fixed shape, and we verify it ourselves.
- **No consensus for membership.** The log is on the far side of the fabric that membership guards, and a site must revoke while it is cut off.
  Each gateway signs its own record, revocations only accumulate, and copies merge in any order.
- **Sponsors.** The first design tied a certificate to its signer alone. A thief would then mint a user at the stolen gateway, renew it at the honest one,
  and outlast the revocation. So a renewal carries the earlier gateways along, and goes to the same gateway when it can, lest everybody come to depend on all.
- **Gateways and replicas do not expire.** A gateway could renew itself, so its expiry protected nothing, and was only a way to lose a consortium that had been off.
- **One way to replace the root.** Having the old root sign its successor is no help when it is lost, and a race when it is stolen. Instead each site's
  operator confirms the new fingerprint, and the site's members follow their gateways. The charter pins the gateways' keys, so sites on different roots still talk.
- **A place keeps its version.** An offline root does not know who has joined. If each `init` made fresh invitations, a second secret could displace a live gateway.

## What it costs

Revoking a gateway ends the replica and users that it admitted, since it could have forged any of them. `dismiss` is the gentle way, and trusts the key for one more lifetime.
The guess of a site's network is the gateway's own subnet, so a site with routed subnets must list them; the refusal says so.
Gateways still trust each other with users' requests: signing each request end to end was left out.

## Details, as of release 0.5

### What a thief can do

| with | can | cannot | the remedy |
| --- | --- | --- | --- |
| a site's secret, before its gateways and replicas have joined | take their places. The real host's `up` then fails, if it can reach a gateway that has heard | use it after it expires, a week by default | revoke those members with the root key, and run `init` again |
| a site's secret afterwards, or an invitation for nodes | add nodes to that site, from its networks only; each join is in the gateway's log. Pose as that site's gateway to a user or a joining host that has never heard of the real one, if it can also intercept their traffic | make a user, or be a gateway or replica to any daemon that has heard of the real one | `revoke SITE/node` |
| a node's key | be that node: see what is sent to it, and falsify the chunks that it computes. With `networks` listed, only from those | submit, fetch, vote, or reach another site | `revoke SITE/node/NAME` |
| a user's home | run jobs, and read and remove results, as that user | give orders, or be another user | `revoke`, then `invite --existing` |
| a replica's key | read every job and result, and stop or falsify the log | make certificates | `revoke`, and invite it again |
| a store host's key | read every partial and every result whose digest it knows, and falsify what it keeps or combines | read or change the log, or make certificates | `revoke`, and invite it again |
| a gateway's key, which is also **its site's issuer** | certify, revoke and drain anything of that site, and lead that site's members to another root. As every gateway is trusted, also read exports and results and falsify jobs, at any site and in any user's name | get a certificate accepted for another site, a gateway or an unlisted replica; revoke anybody at another site; leave behind anything that outlasts its revocation | `revoke` it from the site's other gateway, or with the root key. Invite again those whom it admitted |
| a dismissed gateway's key | certify users and nodes of its site, for one certificate's lifetime | be a gateway, or make anything that outlasts its revocation | `revoke` it |
| the key of a dismissed site's gateway | pose as a user whom the site had at its dismissal, for one certificate's lifetime | be a gateway, admit anybody new, revoke anybody, or serve a later site of that name | `revoke SITE` |
| the root key | everything | follow the consortium to its new root, or keep a user there whom `doctor` does not name | [replace the root](../docs/guide/operating.md#replace-the-root-key), and revoke those users and all nodes |

### What holds

| promise | how | tried in |
| --- | --- | --- |
| No certificate, a foreign one or an expired one gets nothing | TLS 1.3 with certificates on both sides, which lead to the consortium's own root; checked again when a session is resumed | `transport/tests/loopback/admission.rs` |
| A gateway can name only its own site's members | each chain's shape and sites are checked by Gridspan, since X.509's name constraints do not cover URIs in the TLS library | `operator/certificates.rs` |
| Revoking a gateway ends what it issued | a certificate names every gateway that invited, signed or renewed it. Only a node that was connected when one of those retired is freed of it | `operator/certificates.rs`, `operator/keys.rs` |
| A site joins nodes, revokes and drains with every other site down, and the root key can be replaced | each gateway signs a record for its own site | `operator/sovereignty.rs` |
| Hosts join only from their site's networks | the gateway looks at the caller's address | `operator/invitations.rs`, `operator/guide.rs` |
| The wrong role gets nothing | a certificate names a site and a role, and one table, `Call::is_allowed`, is asked on every stream | `operator/calls.rs` |
| A revoked certificate gets nothing | the signed membership reaches every daemon, which writes it down and ends that member's connections | `operator/certificates.rs` |
| An expired, changed, spent or foreign invitation gets nothing | the gateway checks a signature over its terms, and another over the new key | `operator/invitations.rs` |
| A site's operator has no say over other sites | a gateway's record counts only for its own site | `operator/invitations.rs` |
| A site's secret adds only that site's nodes, and takes each of its listed places once | it is a bundle of invitations, and one that is used after its place has been filled certifies nobody | `operator/setup.rs`, `operator/keys.rs` |
| Only the root key changes the replicas | the scheduler obeys the signed membership, and no request | `replicas.rs` |
| A user cannot read or cancel another's job | jobs are looked up under the caller's name and site, as export rules are, and a site gives no name out twice | `jobs/lifecycle.rs`, `operator/sovereignty.rs` |
| A name stays with its first holder, even if a restored gateway gives it out again | a later certificate for a name works only while it is listed as the same person's, and replicas refuse a gateway that knows less of the name than they do | `operator/names.rs` |
| A revoked key's jobs end, even if its user has joined again | a job bears the last revocation that its gateway knew, and any later one cancels it | `operator/names.rs` |
| A digest grants nothing | a job may name a file of another user's job only if a gateway of the site has had its bytes from this user | `operator/users.rs` |
| No key is given to a job, within [limits](../docs/design/security.md#limits) | [one list](../docs/design/security.md) is asked of every file that is sent or served. Exports and `--in-place` folders are searched only in part | `operator/hostile.rs` |
| A job's services answer that job alone | each job has its own PMIx server, in a process of its own. A rank's socket has a random name, and answers only connections that the job's own firewall has made | `mpi/neighbours.rs` |
| Inputs are read only under exports | paths are resolved, symbolic links and all, when they are opened | `jobs/bad_input.rs`, `site/exports.rs` |
| A tunnel reaches only its job's ranks | it names a rank, never an address | `mpi/launching.rs` |
| A kernel reads only what it is given, writes only to its own space, reaches no service, cannot signal another job or the daemons, and leaves no process | [a sandbox](../docs/design/security.md#sandboxes) | `operator/hostile.rs`, `site/neighbours.rs`, `site/kernels.rs`, `executor/tests/kernels.rs` |
| Nor can a rank, or have its node read it | the same sandbox, round the program's loader too; the node follows a rank's links by the rules that the sandbox is made from | `mpi/files.rs`, `site/rules.rs` |
| `/metrics` and the dashboard are closed to other hosts | they bind loopback unless told otherwise | `operator/doctor.rs` |

Paths with one folder are under `testing/system/tests`.

### Keys and invitations

A member's key is made by `join`, in a file that only its owner can read, and is never sent. Renewal
keeps the key; to change it, revoke the member and invite it again.

The root key signs the **charter**, which lists the sites, gateways and replicas, and a **ticket** for each gateway. A gateway
certifies its own new key with its ticket. The first key that is seen under a ticket is the only one that is believed afterwards. With that key
the gateway signs its site's certificates, and a **record** of whom it has admitted and revoked. Members pass the charter and the records on to each other.

A daemon that has heard from another site refuses an unknown gateway whose ticket has expired, unless a gateway that it knows vouches for it, or it shows a fresh
ticket for the same key. A replica, node or user that does not believe its gateway asks it for the membership all the same, and takes from that only what
the root or a gateway that it does believe has signed. So it catches up with a new root or a new gateway that it has missed.

An invitation holds its terms (who, where, until when), a key of its own, its maker's signature over both, and the root's public key.
The joining host accepts only a gateway of that root, and signs its new public key with the invitation's. So any of the site's gateways can
honour it, and none can use it again or put in a key of its own. The operator's own gateway does see the invitations that it makes.

Redeeming one, or bringing a newer charter or the record of a welcome gateway, is all that a caller without a certificate can do. It has its own TLS settings on the
gateway's one port, and may send one message of 256 KiB within ten seconds, 64 callers at a time.
The same port's UDP side answers only a packet that names a session which TCP has already authenticated,
and QUIC's handshake must then show the same gateway's certificate.

A site's secret holds an invitation for its nodes, and one for each of its gateways and replicas that has not joined.
Whoever steals it before those have can take their places, and the real host is then told that its invitation has been used.
`up` hides the secret's file, and the host's other homes, from users' programs.

**Whoever holds an invitation can use it.** One for nodes serves any number of hosts until it expires,
so keep it as you would a node's key. `sbatch` passes it in the job's environment, which Slurm's
administrators can read.
