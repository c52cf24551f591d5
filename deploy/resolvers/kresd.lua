-- The cache outlasts a restart, and may hold answers that no guard has seen.
event.after(0, function() cache.clear() end)

local ffi = require("ffi")
local apexes = {$APEXES } -- of the zones that have an anchor below

local function is_within(name, zone)
	return ffi.C.knot_dname_in_bailiwick(name, zone) >= 0
end

local function is_in_a_zone(query)
	for _, apex in ipairs(apexes) do
		if is_within(query.zone_cut.name, apex) then
			return true
		end
	end
	return false
end

-- The guard answers for a zone at its parent's addresses too. If no anchor covers that parent, the answer would not be validated.
-- So it counts as a refusal, and the question is asked again with the cut at the zone's apex.
local function enter_zone(state, request, packet)
	local query = request:current()
	if query == nil or query.flags.DNSSEC_WANT or query.flags.CACHED or query.flags.FORWARD or query.flags.STUB or packet:qdcount() == 0 then
		return state
	end
	for _, apex in ipairs(apexes) do
		local is_parents = packet:qtype() == kres.type.DS and packet:qname():lower() == apex
		if is_within(packet:qname():lower(), apex) and not is_parents and not is_within(query.zone_cut.name, apex) then
			local address = kres.str2ip("$ANY_ADDRESS")
			packet:rcode(kres.rcode.REFUSED)
			ffi.C.kr_zonecut_set(query.zone_cut, apex)
			ffi.C.kr_zonecut_add(query.zone_cut, todname("halden.invalid."), address, #address)
			query.flags.AWAIT_IPV4, query.flags.AWAIT_IPV6 = false, false -- as a referral does, or the zone's keys are not taken
			break
		end
	end
	return state
end

package.loaded["kres_modules.halden_parent"] = { layer = { consume = enter_zone } }
modules.load("halden_parent < iterate")

local function is_above_a_zone(query)
	for _, apex in ipairs(apexes) do
		if is_within(apex, query.zone_cut.name) and not is_within(query.zone_cut.name, apex) then
			return true
		end
	end
	return false
end

-- The guard refuses a parent's word that its own server has no IPv6 address, if the same record denies an island.
-- A search for an address that fails would end the client's question, so this one ends without an address.
local function do_without_address(state, request, packet)
	local query = request:current()
	local is_search = query ~= nil and query.parent ~= nil and query.stype == kres.type.AAAA
	if is_search and packet:rcode() == kres.rcode.SERVFAIL and is_above_a_zone(query) then
		query.flags.RESOLVED = true
	end
	return state
end

package.loaded["kres_modules.halden_address"] = { layer = { consume = do_without_address } }
modules.load("halden_address < iterate")

-- The guard's own questions show that the zone's pass it. No denial in the cache may answer those, however long it is kept.
local function ask_anew(state, request)
	local query = request:current()
	if query ~= nil and query:name():find("halden_guard", 1, true) then
		query.flags.NO_CACHE = true
	end
	return state
end

package.loaded["kres_modules.halden_canary"] = { layer = { begin = ask_anew } }
modules.load("halden_canary < iterate")

local function is_unjudged(entry)
	return not entry.yielded and (ffi.C.kr_rank_test(entry.rank, ffi.C.KR_RANK_INITIAL) or ffi.C.kr_rank_test(entry.rank, ffi.C.KR_RANK_TRY))
end

-- This sees the records that were taken from each reply, before they are validated and cached.
local function mark_records(state, request)
	local query = request:current()
	if query == nil then
		return state
	end
	for _, list in ipairs({ request.answ_selected, request.auth_selected, request.add_selected }) do
		for i = 0, tonumber(list.len) - 1 do
			local entry = list.at[i]
			if (entry.rr.type == kres.type.NSEC or entry.rr.type == kres.type.NSEC3) and entry.rr:ttl() == 0 then
				-- The cache would keep it until the second ends, and deny other names from it.
				entry.cached = true
			elseif entry.rr.type == kres.type.RRSIG and entry.qry_uid ~= query.uid and is_unjudged(entry) and is_in_a_zone(query) then
				-- It is of an earlier answer, which no anchor covers. The validator would take its signer for the zone's.
				entry.rank = bit.bor(bit.band(entry.rank, ffi.C.KR_RANK_AUTH), ffi.C.KR_RANK_OMIT)
			end
		end
	end
	return state
end

package.loaded["kres_modules.halden_records"] = { layer = { consume = mark_records } }
modules.load("halden_records > iterate")
