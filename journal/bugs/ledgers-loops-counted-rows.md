# A ledger's and a directory's loops counted rows
- **Found by:** case limits/01, and reading every loop.
- **How it showed:** A page of a report had 100 tries however wide they were, and its escrow trapped. By reading, and then under small limits: `prune` and `holds` trapped on long rows; `is_incoming` gave up past 500 rows; `unended` need never end; `accept_members` passed 256 awaits; `drop_notes` read each note; a directory read every page that a new one replaced; finding a connection's last try read the next connection's first row up to 128 times; and `recovery` could leave out the wait for the directory.
- **Cause:** Each was bounded by a count of rows, or not at all.
- **Fix:** Each ends its slice when its crank is spent, or removes rows unread. A report's page has about 1,000 legs. The last try is found in steps that double.
- **Test:** vats/settlement/tests/settlement/ledger_sizes.rs. One of them showed that the first form of the directory's slice could make no progress: it must merge at least two pages.
- **Cost:** Pages may be short.
