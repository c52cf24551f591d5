# F5344: a batch was never published after witnesses had gone back to 0.8.0

**Found by** a model testing upgrades. No release has it.

**How it showed.** Four witnesses of ten were rolled back while a batch was on its way. The version in use fell, but that batch and all later ones waited for good.

**Cause.** Its blocks were packed in columns, which 0.8.0 cannot unpack. Such a witness keeps the blocks for as long as the batch is offered, and its upgraded neighbours repair with the same ones.

**Fix.** A batch is packed with S2 in every version. To pause the offer until the witnesses have forgotten it was not chosen: a new leader would not know that it must.

**Cost.** A batch takes as many bytes as in 0.8.0. Only small changes gain the 6 to 15% of columns.

**Test.** `TestABatchIsNeverInColumns`.
