-- Written by "halden setup resolver" and halden-anchors, which replace any edit. See docs/resolver.md.
{{- if .Zones}}

-- The cache outlasts a restart, and may hold answers that no guard has seen.
event.after(0, function() cache.clear() end)
{{range $zone := .Zones}}
{{- if or .Uncached .Deep}}
cache.min_ttl(0) -- or a denial that has a TTL of 0 would answer for other names
{{- end}}
{{- range .Anchors}}
trust_anchors.add({{printf "%s DS %s" $zone.Name . | printf "%q"}})
{{- end}}
{{- end}}
{{- end}}
