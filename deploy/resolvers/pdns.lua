-- Written by "halden setup resolver" and halden-anchors, which replace any edit. See docs/resolver.md.
{{- range $zone := .Zones}}
{{- range .Anchors}}
addTA({{printf "%q" $zone.Name}}, "{{.}}")
{{- end}}
{{- end}}
