# `up` could not resume after documented commands

**Found by** a model-run test of the operator's tools.

**Cause.** It tried to publish a name that another signer had taken, and to start a revoked gateway or replica.

**Fix.** It leaves such a name alone, and gives a revoked service a new identity.

**Cost.** None.

**Test.** Those of [up-reverts-republished-model](up-reverts-republished-model.md).
