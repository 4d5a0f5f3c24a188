#!/usr/bin/env python3
"""A script takes the tables of the last month with find -mtime. Site b's copies have other dates. CONTROL=1: it uses find -newer."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        tables = L.apps / "tables"; tables.mkdir()
        for site, stale in ("a", "old"), ("b", "new"):
            L.own_copy(site, tables, {"old": "old\n", "new": "new\n", "mark": ""})
            L.on_host(site, L.hosts(site)[0], f"touch -d 2020-01-01 {tables}/{stale}; touch -d 2021-01-01 {tables}/mark")
        test = f"-newer {tables}/mark" if CONTROL else "-mtime -30"
        judge_mix(L.at_both("job", f"cat $(find {tables}/old {tables}/new {test})", tasks=12), "the dates were not compared")
main(case)
