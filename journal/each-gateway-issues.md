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
