# `--verify` counted one site's rubbish while the other's nodes restarted together

**Found by** an independent check of clients' records.

**Seen.** All nodes of the only other site went at one instant, and two hosts of the broken site agreed. Exit 0.

**Cause.** A departure was noticed by a kind of node that was no longer reported. A site without nodes keeps its last kinds, so it showed none.

**Fix.** The scheduler notes since when a site has had no node, and `--verify` awaits it for five minutes, as it does one whose nodes go singly. After that no second site can run the chunk, as when an allocation has ended.

**Test.** `so_is_one_whose_nodes_all_restart_at_one_instant`. `so_does_one_whose_only_partner_is_broken_or_lost` expected the old haste, and now demands the wait. The test of a lone host begins once that is over.

**Cost.** A verified job ends up to five minutes later if its only second site has just lost its nodes for good.

**A second find** was the same in the moment after a site had changed its leader, which has no nodes at first. The site is awaited from the election until three seconds after its nodes have come. Only the script that showed it tests that: it held in three runs of three.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `verify-counts-one-sites-rubbish-while-the-other-changes-its-leader`: `--verify` lets two hosts of one site agree in the moment after the only other site has changed its leading gateway.
