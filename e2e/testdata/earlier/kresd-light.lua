-- Knot Resolver 5, which asks "halden resolver --light" about the zone "." and nobody else.
-- Add this at the end of kresd.conf, with dofile. See docs/light.md.
--
-- Knot Resolver asks only port 53, so give halden "--listen 127.0.0.153:53". For its unit:
--     echo LISTEN=127.0.0.153:53 >/etc/halden/light.env; systemctl restart halden-light

local zone, address = ".", "127.0.0.153"

-- Version 5 has no setting for a stub zone: policy.STUB and policy.FORWARD need a server that recurses.
-- So this steps into the choice of a server, by an interface that other versions need not have.
assert(package_version():match("^5%.[6-9]"), "halden's file is for Knot Resolver 5.6 and later releases of version 5")
local ffi = require("ffi")
local apex, ip = todname(zone), kres.str2ip(address)

-- All of a machine's zones share one module.
if not package.loaded["kres_modules.halden"] then
	local M = { addresses = {} } -- for each apex
	local function address_for(query) return M.addresses[kres.dname2wire(query.zone_cut.name):lower()] end

	-- Whichever servers the cache or a referral names for the zone, halden takes their place.
	local choose_as_usual
	local choose = ffi.cast("void (*)(struct kr_query *, struct kr_transport **)", function(query, transport)
		local own = address_for(query)
		if own then
			ffi.C.kr_zonecut_set(query.zone_cut, query.zone_cut.name)
			ffi.C.kr_zonecut_add(query.zone_cut, todname("halden.invalid."), own, #own)
		end
		choose_as_usual(query, transport)
	end)

	M.layer = {
		produce = function(state, request)
			local query = request:current()
			local selection = query.server_selection
			if selection.initialized and not (query.flags.FORWARD or query.flags.STUB) and selection.choose_transport ~= choose then
				choose_as_usual, selection.choose_transport = selection.choose_transport, choose
			end
			return state
		end,

		-- A proof says whether a name exists. A cached denial of another name must not say so in its place,
		-- and no setting turns that off. So the zone's NSEC and NSEC3 records pass for cached, and never are.
		consume = function(state, request)
			local query = request:current()
			if query == nil or not address_for(query) then
				return state
			end
			for _, list in ipairs({ request.answ_selected, request.auth_selected }) do
				for i = 0, tonumber(list.len) - 1 do
					local entry = list.at[i]
					if (entry.rr.type == kres.type.NSEC or entry.rr.type == kres.type.NSEC3) and entry.qry_uid == query.uid then
						entry.cached = true
					end
				end
			end
			return state
		end,

		-- This is asked before each packet leaves. So if the above should fail, the answer is SERVFAIL.
		checkout = function(state, request, _, to)
			local query = request:current()
			local own = address_for(query)
			if own and not (query.flags.FORWARD or query.flags.STUB) and ffi.string(ffi.C.kr_inaddr(to), ffi.C.kr_inaddr_len(to)) ~= own then
				return kres.FAIL
			end
			return state
		end,
	}
	package.loaded["kres_modules.halden"] = M
	modules.load("halden < cache")

	-- That of the reply in hand, before any referral in it is followed.
	local cut

	-- passed_over returns the highest apex that lies below that cut, and has a name's records of a type.
	local function passed_over(owner, rrtype)
		local name, found = owner:lower(), nil
		local parents = rrtype == kres.type.DS -- a name's DS records are in the zone above it
		while #name > #cut do
			found = not parents and M.addresses[name] and name or found
			name, parents = name:sub(name:byte(1) + 2), false
		end
		return found
	end

	local function is_unjudged(rank)
		return ffi.C.kr_rank_test(rank, ffi.C.KR_RANK_INITIAL) or ffi.C.kr_rank_test(rank, ffi.C.KR_RANK_TRY)
	end

	local function refers_no_lower_than(name, packet)
		local refers = false
		for _, rrset in ipairs(packet:rrsets(kres.section.AUTHORITY)) do
			if rrset.type == kres.type.SOA or rrset.type == kres.type.NS and #rrset:owner() > #name then
				return false
			end
			refers = refers or rrset.type == kres.type.NS
		end
		return refers and packet:rcode() == kres.rcode.NOERROR and packet:ancount() == 0 and not packet:aa()
	end

	-- A parent's server may have a copy of the zone too. It is believed only when it refers. Any other
	-- answer counts as a refusal, and the question is asked again with the cut at the zone's apex.
	package.loaded["kres_modules.halden_parent"] = { layer = {
		consume = function(state, request, packet)
			local query = request:current()
			cut = nil
			if query == nil or query.flags.CACHED or query.flags.FORWARD or query.flags.STUB or packet:qdcount() == 0 then
				return state
			end
			cut = kres.dname2wire(query.zone_cut.name):lower()
			-- It may also follow an alias into the zone. Records of another class are ignored, so the target is asked for anew.
			for _, rrset in ipairs(packet:rrsets(kres.section.ANSWER)) do
				if passed_over(rrset:owner(), rrset:type_covered() or rrset.type) then
					rrset.rclass = kres.class.NONE
				end
			end
			local name = passed_over(packet:qname(), packet:qtype())
			if name and not refers_no_lower_than(name, packet) then
				packet:rcode(kres.rcode.REFUSED)
				ffi.C.kr_zonecut_set(query.zone_cut, name)
				query.flags.AWAIT_IPV4, query.flags.AWAIT_IPV6 = false, false -- as a referral does, or the zone's keys are not taken
			end
			return state
		end,
	} }
	modules.load("halden_parent < iterate")

	-- This sees the records that were taken from a reply, before they are validated and cached.
	package.loaded["kres_modules.halden_records"] = { layer = {
		consume = function(state, request)
			local query = request:current()
			if query == nil then
				return state
			end
			local in_a_zone = address_for(query)
			for _, list in ipairs({ request.answ_selected, request.auth_selected, request.add_selected }) do
				for i = 0, tonumber(list.len) - 1 do
					local entry = list.at[i]
					local owner, rrtype = entry.rr:owner():lower(), entry.rr:type_covered() or entry.rr.type
					if entry.qry_uid == query.uid then
						-- Of the zone's names, a parent may give only the delegation. Its glue would be used for the zone's children too.
						local delegates = M.addresses[owner] and (rrtype == kres.type.NS or rrtype == kres.type.NSEC)
						entry.dont_cache = entry.dont_cache or cut ~= nil and not delegates and passed_over(owner, rrtype) ~= nil
					elseif in_a_zone and entry.rr.type == kres.type.RRSIG and not entry.yielded and is_unjudged(entry.rank) then
						-- It is of an earlier answer, which no anchor covers. Its signer would be taken for the zone's.
						entry.rank = bit.bor(bit.band(entry.rank, ffi.C.KR_RANK_AUTH), ffi.C.KR_RANK_OMIT)
					end
				end
			end
			return state
		end,
	} }
	modules.load("halden_records > iterate")
end
package.loaded["kres_modules.halden"].addresses[apex] = ip

-- /readyz asks for a new name like this, and must see the question arrive. A cached denial would answer it.
policy.add(policy.pattern(policy.FLAGS("NO_CACHE"), "^.halden%-" .. ("%w"):rep(26)))
