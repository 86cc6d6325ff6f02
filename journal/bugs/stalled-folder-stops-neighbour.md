# A permit was held across a call that can stall

Scripts: `protocol/stalled-folder-stops-neighbour.sh` and `services/five-parts-at-once-hang.sh`. The independent checks of the protocol and of the outside services, both models, found them.

**How it showed.** One pipeline's stalled folder stopped another's output, and a sink that merged more than four parts never returned.

**Causes.** A node's four permits for converting files, and its allowance for uploads from memory, were held through the write. An epoch's four buffers were held while the sink's receiver blocked.

**Fix.** The node's permits now cover only the conversion. Each output has its own bound on files that wait for the folder. A reader that has waited a second for a buffer makes another.

**Tests.** `PartFileTest.outputsWhoseFoldersStallHoldNoOtherUp` and `ConnectorSinkTest.allPartsCanBeOpenAtOnce`.

**Cost.** Each stalled output may hold four files in the heap, and a sink one part for each thread that it reads with.
