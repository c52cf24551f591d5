"""The operators' harness, and certificates of the script's own."""
import os, sys
sys.path.insert(0, os.environ["DATA"] + "/../findings/operators")
from net import *

CONTROL = bool(os.environ.get("CONTROL"))


def sh(command, **env):
    r = subprocess.run(command, shell=True, capture_output=True, text=True, env=dict(os.environ, **env))
    return r.stdout if r.returncode == 0 else give_up(f"{command}: {r.stderr.strip()[-200:]}")


def certificate(stem, names):
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test -addext subjectAltName={names} -keyout {stem}.key -out {stem}.crt && chmod 600 {stem}.key")
