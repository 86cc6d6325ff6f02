# A redirect to a folder dropped keys and tombstones

Script: `clients/redirect-to-a-folder-drops-tombstones.sh`. The independent check of the clients, a model, found it.

**Cause.** A file of any format but JSON holds only values.

**Fix.** The plan says which outputs have envelopes. Once such an output has been redirected, each of its files in a folder has a hidden companion with the staged lines, which lose nothing.

**Designs set aside.** Refusing the redirect takes away the way out. Writing the lines in place of the file would change the format that was asked for.

**What is left.** An enveloped output that is given a folder from the start still writes values alone. Companions there would pile up in the folders of pipelines that run today, whose readers skip hidden names.

**Test.** `WaitingOutputTest.aRedirectToAFolderKeepsKeysThatItsFormatHasNoPlaceFor`.

**Cost.** Such an output is written twice.
