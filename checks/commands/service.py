"""A shop's side of `tallyline serve`, written from docs/shop.md: its calls, its cursor and its webhook."""

import base64
import hmac
import http.client
import http.server
import json
import os
import random
import socket
import subprocess
import threading
import time
from typing import Optional

from network import HOST
from run import Stuck, World


class Service:
    def __init__(self, world: World, folder: str) -> None:
        self.w, self.folder, self.cursor, self.kills = world, folder, "", 0
        self.program = os.path.join(world.bin, "tallyline")
        self.events: list[dict] = []
        self.hooks: dict[str, dict] = {}  # those that were well signed, and taken
        dice, service = random.Random(f"{world.seed} webhook"), self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body, taken = self.rfile.read(int(self.headers["Content-Length"])), dice.random() < 0.8
                secret = base64.b64decode(world.read(folder + ".secret").strip().removeprefix("whsec_"))
                signed = hmac.digest(secret, f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body, "sha256")
                if taken and "v1," + base64.b64encode(signed).decode() in self.headers["webhook-signature"].split():
                    service.hooks[json.loads(body)["id"]] = json.loads(body)
                self.send_response_only(204 if taken else 500)
                self.end_headers()

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                """The service is killed in the middle of its calls."""

        self.listener = Server((HOST, 0), Handler)
        threading.Thread(target=self.listener.serve_forever, daemon=True).start()
        with socket.create_server((HOST, 0)) as free:
            self.port = free.getsockname()[1]
        self.start()

    def start(self) -> None:
        with open(self.w.path(self.folder + ".log"), "a") as log:
            self.process = subprocess.Popen([
                self.program, "serve", "--device", self.folder, "--token-file", self.folder + ".token", "--listen", f"{HOST}:{self.port}",
                "--webhook", f"http://{HOST}:{self.listener.server_port}/", "--webhook-secret-file", self.folder + ".secret"], cwd=self.w.dir, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.process.poll() is not None:
            raise Stuck(f"the service stopped by itself: {self.w.read(self.folder + '.log')[-300:]}")
        self.process.kill()
        self.process.wait()
        self.kills += 1

    def close(self) -> None:
        self.listener.shutdown()
        self.kill()

    def call(self, path: str, body: Optional[dict] = None, token: str = "") -> dict:
        """Makes the call again if it gets no answer, or status 500 or 503."""
        while time.time() < self.w.deadline:
            connection = http.client.HTTPConnection(HOST, self.port, timeout=60)
            try:
                bearer = token or self.w.read(self.folder + ".token").strip()
                connection.request("POST" if body else "GET", "/v1/" + path, json.dumps(body) if body else None, {"Authorization": "Bearer " + bearer})
                if (response := connection.getresponse()).status not in (500, 503):
                    answer = json.loads(response.read())
                    self.w.record["reads"].append({"time": time.time(), "path": path, "body": body, "answer": answer})
                    return answer
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(0.05)
        raise Stuck(f"the service never answered {path}")

    def must(self, path: str, body: Optional[dict] = None) -> dict:
        if "error" in (said := self.call(path, body)):
            raise Stuck(f"{path} {body}: {said}")
        return said

    def poll(self) -> int:
        page = self.must("events?wait=1" + f"&after={self.cursor}" * bool(self.cursor))
        self.events += page["events"]
        self.cursor = page["cursor"]
        return len(page["events"])
