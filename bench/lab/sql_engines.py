"""Reprise and Flink as processes that run SQL scripts. `pinned` is the command that chooses their cores."""
import os, pathlib, shutil, subprocess, sys, time

ROOT = pathlib.Path(__file__).resolve().parents[2]


def run(*words):
    return subprocess.run(words, check=True, text=True, stdout=subprocess.PIPE).stdout.strip()


def cpu(pid):
    """The seconds of a process and of all its children, live or ended."""
    try:
        ticks = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]
    except FileNotFoundError:
        return 0
    children = subprocess.run(["pgrep", "-P", str(pid)], text=True, stdout=subprocess.PIPE).stdout.split()
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu, children))


class Reprise:
    def __init__(self, pinned):
        run(*pinned, ROOT / "reprise", "cluster", "up", "--dir", "cluster", "--nodes", "1")
        self.pid = run("pgrep", "-of", os.path.abspath("cluster"))

    def run(self, script):
        run(ROOT / "reprise", "submit", script, "--store", "cluster/store", "--name", f"job-{time.time_ns()}", "--parallelism", "2", "--wait")

    def close(self):
        run(ROOT / "reprise", "cluster", "down", "--dir", "cluster")
        shutil.rmtree("cluster")


def class_path(module):
    target = ROOT / module / "target"
    if not (target / "classpath").exists():
        run("mvn", "-q", "-Dquick", "-f", target.parent / "pom.xml", "package")
    return f"{target}/classes:{(target / 'classpath').read_text()}"


class Flink:
    def __init__(self, pinned, *more_modules):
        path = ":".join(map(class_path, ("bench/postgres", *more_modules)))
        java = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx3g", "-Djava.io.tmpdir=" + os.getcwd(), "-XX:+UseParallelGC", "-cp", path]
        java += [f"--add-opens=java.base/java.{it}=ALL-UNNAMED" for it in ("lang", "nio", "util")]
        self.process = subprocess.Popen([*pinned, *java, "dev.reprise.bench.postgres.FlinkScript"], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open("flink.log", "w"))
        self.pid = self.process.pid

    def run(self, script):
        print(script, file=self.process.stdin, flush=True)
        if self.process.stdout.readline() != "done\n":
            sys.exit(pathlib.Path("flink.log").read_text())

    def close(self):
        self.process.kill()
        self.process.wait()
