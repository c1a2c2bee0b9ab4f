# Bug 102: `pmu decode --json` lacked `stations[].name`

A model that tested the clients found it. The first release printed that key, and the second did not.

**Cause.** The command prints an internal record, in which a station's name had moved into `identity`.

**Fix.** The record has the JSON property `name` again.

**The same kind elsewhere.** The 495 key paths, with their types, that `3c718a5` printed in one run of the `--json` commands, the API's queries and the
metrics are all still there. That run had no faults, and left out `backup`, `rollout` and `rig`. `3faf640` was compared with `3c718a5` by source only, and had lost nothing else.

**Cost.** None.

**Test.** `ConfigurationTest.jsonOfAFrameHasTheStationName`.
