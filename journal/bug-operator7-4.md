# operator7-4: a lost module could not be uploaded while other code was enacted

Found by an independent test (a model). The hosts of a retired runtime had lost its module, and one was down. `runtime deploy` refused the module
as other code, and no vote could remove the silent host.

**Cause.** `deploy` compared the module only with the registry, which named code that was enacted but never took effect.

**Fix.** It also accepts the code in force and the sealed code. The vote's refusal stays, since the silent host may hold the last copy.

**Test.** `TestDeployAcceptsTheCodeInForceWhileOtherCodeIsEnacted` failed with the new comparison switched off. The tester's script passed in its one rerun.

**Cost.** None. If nobody has the module and that host never returns, the others stay unready for as long as they host the retired runtime.
