# F2095: a thief who replaced the list of replicas kept the key from being changed

**Found by** a model testing evidence and changes of the key.

**How it showed.** A stolen replica was started with `--rebuild`. The true ones never claimed again, and took no proposal.

**Cause.** A replica whose claim finds that it is not listed stands by for good. Only repeated outbidding counted as a siege.

**Fix.** Replicas that find themselves unlisted or removed are besieged too, by [F2440](F2440-replaced-replicas-besiege-the-true-one.md)'s rule, and take a petition. Once that is approved they claim again, and send guards.
They pass over the thief's orders if they can, and otherwise replace its list by that of their configuration.

**Cost.** The commands fail, though they count.

**Tests.** `TestAThiefWhoListsOtherReplicasCannotKeepTheKeyFromChanging`, and those of `petition_strangers_test.go`.
