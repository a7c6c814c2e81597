"""Puts the real nginx or HAProxy in front of a node, as docs/operations.md says, and asks what each must refuse."""
import asyncio
import contextlib
import json
import ssl
import subprocess
import time
from datetime import datetime, timedelta
from pathlib import Path
from typing import AsyncIterator

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from committee import PATIENCE, Committee, Node
from faults import restart
from wire import STATUS, Link, raw


def certificate(path: Path) -> bytes:
    """Writes a new key, and a certificate for it with the name that a node has in its own. Returns the public key."""
    key, name, now = Ed25519PrivateKey.generate(), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "tallyline-node")]), datetime.now()
    made = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(2), now + timedelta(2)).add_extension(
        x509.SubjectAlternativeName([x509.DNSName("tallyline-node")]), False).sign(key, None)
    path.write_bytes(made.public_bytes(Encoding.PEM) + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return bytes(raw(key.public_key()))


async def ask(link: Link, forwarded: str = "", path: str = "/v1/call") -> str:
    link.head = f"POST {path} HTTP/1.1\r\n".encode() + f"X-Forwarded-For: {forwarded}\r\n".encode() * bool(forwarded)
    reply = await link.call(STATUS, 30)
    link.close()
    return str(reply.get("refusal", "an answer"))


async def overheard(address: tuple[str, int], pem: Path, link: Link) -> int:
    """Stands at a node's address with another key. Returns how many bytes of a call the proxy sends it, or -1 if the proxy never calls."""
    hellos, heard, tls = [], [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    tls.sni_callback = lambda *_: hellos.append(1)

    async def listen(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            heard.append(len(await reader.read(1 << 16)))
        writer.transport.abort()

    async with await asyncio.start_server(listen, *address, ssl=tls):
        await ask(link)
    return sum(heard) if hellos else -1


@contextlib.asynccontextmanager
async def behind(c: Committee, node: Node, program: str, port: int) -> AsyncIterator[None]:
    """The Python devices reach the node only through the proxy meanwhile. That listens at the port, and the node at the next."""
    path, pem, direct, front, back = node.dir / "config.json", c.dir / f"{program}.pem", node.link, (c.host, port), (c.host, port + 1)
    config, key = json.loads(path.read_text()), certificate(pem)
    path.write_text(json.dumps(config | {"listen": config["listen"] | {"proxy": "%s:%d" % back}, "trusted_proxies": ["127.0.0.1"]}))
    restart([node])
    await c.whole()
    with open(c.dir / f"{program}.log", "a") as log:
        proxy = subprocess.Popen([c.bin / "tallyline-lab", "proxy", program, "--listen", "%s:%d" % front, "--node", "%s:%d" % back, "--cert", pem,
                                  "--node-cert", node.dir / "proxies.pem", "--dir", c.dir / program, "--cores", "1"], stdout=log, stderr=log)
    try:
        end = time.monotonic() + PATIENCE
        while await ask(Link(front, key, c.ledger)) != "an answer":
            if proxy.poll() is not None or time.monotonic() > end:
                raise RuntimeError(f"{program} did not start: see {log.name}")
            await asyncio.sleep(0.1)
        node.link = Link(front, key, c.ledger)
        yield
        node.link = direct
        got = {"a stranger": await ask(Link(back, node.key, c.ledger, "127.1.0.9"), "127.1.0.8"),
               "no address": await ask(Link(back, node.key, c.ledger)),
               "a bad address last": await ask(Link(back, node.key, c.ledger), "127.1.0.8, forged"),
               "a good address last": await ask(Link(back, node.key, c.ledger), "forged, 127.1.0.8"),
               "a caller's own header": await ask(Link(front, key, c.ledger), "forged"),
               "the wallet": await ask(Link(front, key, c.ledger), path="/index.html")}
        node.kill()
        c.note("proxied", program=program, got=got, overheard=await overheard(back, pem, Link(front, key, c.ledger)))
    finally:
        node.link = direct
        proxy.terminate()
        proxy.wait()
    path.write_text(json.dumps(config))
    node.start()
