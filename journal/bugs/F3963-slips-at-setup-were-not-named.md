# F3963: a new operator's slips were accepted, or not named

**Found by** following the guides with the mistakes that people make.

| the slip | what happened | now |
| --- | --- | --- |
| `--http 7480` | Setup made the keys and a node that could not start | It is refused first |
| a second `setup witness` with a corrected name, country or address | It succeeded, and changed nothing | It is refused, and says what to edit |
| the country `UK` | It went into the roster, as a country apart from `GB` | It is refused for new witnesses |
| `--server` without `http://` | A time-out after 15 s | It is refused at once |
| a roster's id that was cut short, or ended in CR | "no server has a roster with that id" | The first is named, and the CR is dropped |
| `roster admit a,b` | "has not applied", though `--remove` takes commas | Commas part the names |
| a monitor's script with CRLF or a byte-order mark | For CRLF, "no such file or directory" after a minute | The cause is named at once |
| an unsigned zone that its signed parent does not delegate | Setup changed the resolver, and failed after a minute with no cause | It is refused first |
| a setting that was added below a heading | "unknown setting" | It also says to move the setting |
| the first replica does not start | `--own-witness` got no roster, and setup cannot be repeated | The witness is set up all the same |

**Tests.** `TestScripts/slips`, `TestAScriptThatAnEditorHasSpoiltIsRefusedWithTheCause`, `TestSetupSaysWhyAnUnsignedZoneNeedsItsParent` and `TestTheRegistrySeesWhoAppliesAndWhoIsUnhealthy`. The last row has no test, since it takes a unit that fails to start.
