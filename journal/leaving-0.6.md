# What 0.6 left behind

Three known faults needed something of 0.6: its program opened later stores, its modules ran with their bugs and stopped recording calls, and it kept no record of the URLs that it showed.

| Matter | Options | Chosen |
|---|---|---|
| Its program | No row or file is refused by 0.6 and read by 0.7, so only the store's number can keep it out. Raising that at a copy's first write would not break a rolling upgrade, since the number never leaves its disk, but an upgrade could then not be given up. | A copy asks the others each second, and raises its own at its next sync once all have answered. The first try raised it on the store that the node was handed, and missed idle followers, which are handed none. |
| Its modules | The hashes of the released ones would miss those that users built. The paths in their panics also catch a vat of the user's that links the old library, which needs a rebuild in any case. | The paths, with no mark of 0.7's SDK. The test kit still runs them, since tests of upgrades must first make their state. |
| Its URLs | Marking every URL at the first boot takes a pass over them all, and a line of the record for each 32 and each operator. Nor does a store say that 0.6 ever ran it, once 0.7 has. | The withdrawal reads the record. Later releases record an operator's key before they serve it, so an earlier request of theirs was made under 0.6. All URLs then count but the roots of later vats, which is more than they can have had. |
