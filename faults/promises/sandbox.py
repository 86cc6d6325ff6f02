"""The processes of one run: nodes and S3 servers, each in a network namespace of its own.

`check` has already entered new user, network, mount and process namespaces, so nothing here can
reach beyond them or outlive them.
"""
import glob
import os
import re
import signal
import subprocess
import time
import zipfile

import folders


def sh(script):
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def until(seconds, condition, step=0.2):
    """The condition's first true value within that time, or else its last."""
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(step)
    return value


class Host:
    """One process, with an address, a firewall and mounts of its own."""

    def __init__(self, name, address, work):
        self.name, self.address, self.dir, self.log = name, address, f"{work}/{name}", f"{work}/logs/{name}.log"
        self.process = None
        sh(f"""ip netns add {name}
               ip link add {name} type veth peer name eth0 netns {name}
               ip link set {name} master hub up
               ip -n {name} addr add {address}/16 dev eth0
               ip -n {name} link set eth0 up; ip -n {name} link set lo up""")

    def start(self):
        self.born = time.time()
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "nsenter", f"--net=/run/netns/{self.name}",
                                             *self.command()], stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def send(self, number):
        if self.process:
            self.process.send_signal(number)

    def is_still(self):
        """Whether every thread has stopped. After SIGSTOP, each first ends the system call that it is in."""
        try:
            return not self.process or all(open(it).read().rpartition(") ")[2][0] in "TZ" for it in glob.glob(f"/proc/{self.process.pid}/task/*/stat"))
        except OSError:
            return False

    def kill(self, number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            process.wait()

    def block(self, incoming="", outgoing=""):
        """Replaces the firewall with at most one rule each way."""
        rules = f"""flush ruleset
            table ip cut {{
              chain incoming {{ type filter hook input priority 0; iif lo accept; {incoming}
              }}
              chain outgoing {{ type filter hook output priority 0; oif lo accept; {outgoing}
              }}
            }}\n"""
        subprocess.run(["nsenter", f"--net=/run/netns/{self.name}", "nft", "-f", "-"], input=rules.encode(), check=True)

    def limit(self, mbit):
        """Limits what can be sent to this host, or with None lifts the limit."""
        sh(f"tc qdisc replace dev {self.name} root tbf rate {mbit}mbit burst 128k latency 100ms" if mbit
           else f"tc qdisc del dev {self.name} root")


class Node(Host):
    def __init__(self, number, sandbox, options):
        super().__init__(f"node{number}", f"10.9.0.{10 + number}", sandbox.work)
        self.reprise, self.options, self.java_options = sandbox.reprise, options, ""

    def command(self):
        return ["env", f"REPRISE_JAVA_OPTS={os.environ['REPRISE_JAVA_OPTS']} {self.java_options}",
                self.reprise, "node", "--dir", self.dir, "--listen", f"{self.address}:7400", *self.options]


class Server(Host):
    def command(self):
        os.makedirs(f"{self.dir}/{folders.BUCKET}", exist_ok=True)
        return ["minio", "server", "--quiet", "--address", f"{self.address}:9000", "--certs-dir", self.dir + "-certs", self.dir]

    def answers(self):
        try:
            return folders.Prefix(self.address, "nothing").names() == []
        except OSError:
            return False


class Sandbox:
    def __init__(self, reprise, work, store, nodes, servers, node_options, files_apart):
        """With `files_apart`, inputs and outputs are on another file system than the store, so output is copied and not linked."""
        self.reprise, self.work, self.on_s3 = reprise, work, store == "s3"
        sh(f"""mount --make-rshared /; mount -t tmpfs tmpfs /run; ip link set lo up
               ip link add hub type bridge; ip link set hub address 02:00:00:00:00:01
               ip addr add 10.9.0.1/16 dev hub; ip link set hub up
               mkdir -p {work}/logs {work}/tmp {work}/files {work}/view {work}/store
               {'mount -t tmpfs tmpfs ' + work + '/files' if files_apart else ''}
               mount --bind {work}/files {work}/view; mount --make-private {work}/view""")
        os.environ.update(
            AWS_ACCESS_KEY_ID=folders.ACCESS_KEY, AWS_SECRET_ACCESS_KEY=folders.SECRET_KEY, AWS_REGION="us-east-1",
            AWS_EC2_METADATA_DISABLED="true", MINIO_ROOT_USER=folders.ACCESS_KEY, MINIO_ROOT_PASSWORD=folders.SECRET_KEY,
            MINIO_UPDATE="off", MINIO_BROWSER="off", TMPDIR=f"{work}/tmp", TZ="UTC")
        os.environ["REPRISE_JAVA_OPTS"] = "-Xmx384m " + os.environ.get("REPRISE_JAVA_OPTS", "")
        self.servers = [Server(f"server{n}", f"10.9.1.{n}", work) for n in range(1, servers + 1)] if self.on_s3 else []
        for server in self.servers:
            server.start()
        if not until(60, lambda: all(server.answers() for server in self.servers)):
            raise RuntimeError("minio did not start")
        self.use_store("store")
        self.nodes = [Node(n, self, node_options) for n in range(nodes)]
        self.jar = self.compile()

    def use_store(self, name):
        hosts = "10.9.1.1" if len(self.servers) == 1 else f"10.9.1.{{1...{len(self.servers)}}}"
        os.environ["REPRISE_STORE"] = (f"s3://{folders.BUCKET}/{name}?endpoint=http://{hosts}:9000" if self.on_s3
                                       else f"{self.work}/{name}")
        self.store_dirs = [f"{s.dir}/{folders.BUCKET}/{name}" for s in self.servers] or [f"{self.work}/{name}"]

    def folder(self, name, s3=False):
        if s3:
            return folders.Prefix(self.servers[0].address, name)
        return folders.Directory(f"{self.work}/files/{name}", f"{self.work}/view/{name}")

    def compile(self):
        root, classes = os.path.dirname(self.reprise), f"{self.work}/classes"
        library = next(path for path in [os.environ.get("REPRISE_JAR", ""), f"{root}/lib/reprise.jar", f"{root}/.build/reprise.jar"]
                       if os.path.isfile(path))
        jdk = next(home for home in [os.environ.get("JAVA_HOME", ""), *glob.glob("/usr/lib/jvm/*")]
                   if os.path.isfile(f"{home}/release")
                   and re.search(r'JAVA_VERSION="(2[5-9]|[3-9]\d)', open(f"{home}/release").read()))
        sh(f"""mkdir -p {classes}/META-INF/services
               echo com.example.Ledger >{classes}/META-INF/services/dev.reprise.api.PipelineDefinition
               {jdk}/bin/javac -proc:none -cp {library} -d {classes} {os.path.dirname(__file__)}/pipelines/Ledger.java
               {jdk}/bin/jar cf {self.work}/ledger.jar -C {classes} .""")
        self.jdk, self.library = jdk, library
        return f"{self.work}/ledger.jar"

    def compile_market(self, name, edit=""):
        classes = f"{self.work}/{name}-classes"
        sh(f"""mkdir -p {classes}/META-INF/services
               echo com.example.Market >{classes}/META-INF/services/dev.reprise.api.PipelineDefinition
               sed '{edit}' {os.path.dirname(__file__)}/pipelines/Market.java >{classes}/Market.java
               {self.jdk}/bin/javac -proc:none -cp {self.library} -d {classes} {classes}/Market.java
               {self.jdk}/bin/jar cf {self.work}/{name}.jar -C {classes} .""")
        return f"{self.work}/{name}.jar"

    def compile_flink(self):
        """A jar of FlinkLedger and of every library in FLINK_JARS, as a ported job's build would make."""
        classes, jar, sources = f"{self.work}/flink-classes", f"{self.work}/flink.jar", f"{os.path.dirname(__file__)}/pipelines"
        for library in glob.glob(os.environ["FLINK_JARS"] + "/*.jar"):
            with zipfile.ZipFile(library) as archive:
                archive.extractall(classes, [it for it in archive.namelist() if not it.startswith("META-INF/") and it != "module-info.class"])
        sh(f"""mkdir -p {classes}/META-INF/services
               echo com.example.FlinkLedger >{classes}/META-INF/services/dev.reprise.api.PipelineDefinition
               {self.jdk}/bin/javac -proc:none -cp {self.library}:{classes} -d {classes} {sources}/Ledger.java {sources}/FlinkLedger.java
               {self.jdk}/bin/jar cf {jar} -C {classes} .
               rm -r {classes}""")
        return jar

    def entry_watch(self, name, word):
        """A test of whether a new change in a pipeline's manifest has that word. It only times faults."""
        pattern = "/pipelines/" + name + "/manifest/changes/*"
        seen = {path for root in self.store_dirs for path in glob.glob(root + pattern)}

        def landed():
            for path in {path for root in self.store_dirs for path in glob.glob(root + pattern)} - seen:
                try:
                    with open(path + ("/xl.meta" if self.on_s3 else ""), "rb") as file:
                        if word.lower().encode() in file.read().lower():
                            return True
                    seen.add(path)
                except OSError:
                    pass
            return False
        return landed
