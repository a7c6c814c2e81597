#!/usr/bin/env bash
# Found a committee for the lab to load on separate machines: bench/found.sh FOLDER HOST...
#
# FOLDER gets charter.json, steward.key and a folder for each host's node. Copy it to the same path on every machine.
# One machine has then seen every key, so this ledger must never hold real money.
#
# A host that is written NODE,PROXY has its web address on PROXY, and the script prints the command to run there.
set -euo pipefail
bin=$(cd "$(dirname "$0")/../bin" && pwd)
mkdir "$1"
cd "$1"
shift

names=$(printf '%s\n' "${@#*,}" "${@%,*}" | sort -u | sed -E 's/^[0-9.]+$/IP:&/; t; s/^/DNS:/' | paste -sd ,)
# The comment makes the certificate as large as the chain that a public authority issues.
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj /CN=lab \
	-addext "subjectAltName=$names" -addext "nsComment=$(printf '%02000d' 0)" -keyout web.key -out web.pem
"$bin/tallyline" charter keygen --name Steward --key steward.key >cards
port=${PORT:-7400}
cat web.pem web.key >proxy.pem
for pair; do
	host=${pair%,*} proxy=${pair#*,}
	"$bin/tallyline-node" init --dir "$host" --name "$host" --host "$host" \
		--web-port "$port" --port $((port + 1)) --cert "$PWD/web.pem" --cert-key "$PWD/web.key" |
		sed "s|https://$host:|https://$proxy:|" >>cards
	if [[ $pair == *,* ]]; then
		trusted=$(getent ahostsv4 "$proxy" | awk 'NR == 1 { print $1 }')
		sed -i -e "s|\"web\": \":$port\"|\"proxy\": \":$((port + 100))\"|" -e "1a \"trusted_proxies\": [\"$trusted\"]," "$host/config.json"
		echo "On $proxy, with $host/proxies.pem from the running node: tallyline-lab proxy nginx --listen 0.0.0.0:$port --node $host:$((port + 100))" \
			"--cert $PWD/proxy.pem --node-cert $PWD/$host/proxies.pem --dir $PWD/proxy-$host"
	fi
	port=$((port + 4)) # so that a rehearsal can put them all on one machine
done
"$bin/tallyline" charter draft --name Lab --threshold 1 --grant-lifetime 1d charter.json <cards
"$bin/tallyline" charter sign --key steward.key charter.json
ledger=$("$bin/tallyline" charter show --json charter.json | grep -oE '"ledger": ?"[0-9a-f]{64}' | grep -oE '[0-9a-f]{64}')
for host in "${@%,*}"; do
	"$bin/tallyline-node" join --dir "$host" --ledger "$ledger" <charter.json
done
