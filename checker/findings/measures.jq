# The figures that "expected-failures" can bound, from the report.json of a simulation.

def served: .wait_ms < 1e300; # the report gives "never" as the largest number

[.ticks[] | select(.covered)] as $covered
| ([.ticks[] | select(served) | .at_s] | max // 0) as $last_served
| [.violations[] | select(.promise == "durable") | .detail | capture("was taken at (?<s>[0-9.]+) s").s | tonumber] as $overdue
| {
	# the longest wait of a covered tick that was served, in ms
	wait: ([$covered[] | select(served) | .wait_ms] | max // 0),
	# how many covered ticks were never served, although a later one was; no bound allows any
	lost: ([$covered[] | select((served | not) and .at_s < $last_served)] | length),
	# how many covered ticks were still waiting when the run ended
	waiting: ([$covered[] | select((served | not) and .at_s > $last_served)] | length),
	# the second of the last tick that was served
	until: $last_served,
	# the second at which the first of the changes was taken that the run ended without, though they were overdue
	changes_until: (($overdue | min) // .scenario.duration_s)
}
