//! The command line, as a script would use it, against real processes.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use halocline::local::{self, Cluster};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// A working folder, whose cluster is in `lab`. Dropping it stops the nodes.
struct Shell(TempDir);

impl Shell {
    fn new() -> Self {
        Self(TempDir::with_prefix_in("cli-", env!("CARGO_TARGET_TMPDIR")).unwrap())
    }

    /// One with a cluster, and a small array called `sea`.
    fn with_sea(up: &str) -> Self {
        let shell = Self::new();
        shell.json(up);
        shell.json("generate sea --shape time=40,lat=12,lon=20 --chunks time=4,lon=8 --seed 7");
        shell
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn cluster(&self) -> Cluster {
        Cluster::read(&self.path("lab")).unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_halocline"));
        command.args(line.split_whitespace()).current_dir(self.0.path());
        command.env("HALOCLINE_CLUSTER", "lab").env_remove("HALOCLINE_TOKEN");
        command
    }

    fn text(&self, line: &str) -> String {
        succeeded(self.command(line).output().unwrap())
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("{line} --json"))).unwrap()
    }

    fn refuses(&self, line: &str, cause: &str) {
        let output = self.command(line).arg("--json").output().unwrap();
        assert!(!output.status.success(), "`{line}` succeeded");
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        let message = answer["error"]["message"].as_str().unwrap();
        assert!(message.contains(cause), "`{line}` said: {message}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause));
    }

    fn signal(&self, node: usize, signal: Signal) {
        let pid = Pid::from_raw(self.cluster().nodes[node].pid as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if self.path("lab/cluster.json").exists() {
            local::down(&self.path("lab")).unwrap();
        }
    }
}

fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn is_empty(dir: &Path) -> bool {
    fs::read_dir(dir).unwrap().next().is_none()
}

#[test]
fn the_demo_checks_four_jobs_and_leaves_nothing() {
    let shell = Shell::new();
    let text = succeeded(shell.command("demo").env("TMPDIR", shell.0.path()).output().unwrap());
    assert_eq!(text.matches("equal the reference").count(), 4, "{text}");
    let left = fs::read_dir(shell.0.path()).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(left.into_iter().all(|name| !name.to_string_lossy().contains("demo")));
}

#[test]
fn mistakes_that_need_no_cluster_are_explained_and_leave_nothing() {
    let shell = Shell::new();
    shell.refuses("up --nodes 3", "--copies 1");
    shell.refuses("up", "give --nodes");
    shell.refuses("up --nodes 5 --only 0", "existing node");
    shell.refuses("ls", "there is no cluster in lab");
    shell.refuses("ls --cluster localhost:7400", "needs https://");
    shell.refuses("ls --cluster https://localhost:1", "HALOCLINE_TOKEN");
    shell.refuses("cumsum a b --dim time --isel time=0:9:2", "stride");
    shell.refuses("info sst@latest", "a version is a number");
    assert!(is_empty(shell.0.path()));
    assert!(shell.text("cumsum -h").contains("xarray"));
    shell.json("init --dir keys");
    shell.refuses("init --dir keys", "already");
    shell.refuses("node --dir data --secrets keys", "--advertise");
}

#[test]
fn every_argument_reaches_the_job() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1");
    assert!(shell.text("status").contains("survives no loss"));
    let steps = |line| shell.json(line)["request"]["steps"].take();
    assert_eq!(
        steps(
            "cumsum sea@1 heat --dim time --missing keep --dtype float64 --reverse --isel time=-9:"
        ),
        json!([
            {"op": "isel", "ranges": {"time": {"start": -9, "stop": null}}},
            {"op": "cumsum", "dim": "time", "missing": "keep", "dtype": "float64", "reverse": true},
        ])
    );
    assert_eq!(
        steps("smooth sea soft --dims lat,lon --periodic lon --passes 3 --center-weight 2.5"),
        json!([{"op": "smooth", "dims": ["lat", "lon"], "passes": 3, "periodic": ["lon"], "center_weight": 2.5}])
    );
    for op in ["ffill", "bfill"] {
        let job = shell.json(&format!("{op} sea filled --dim time --limit 7 --sel lat=-90:0"));
        assert_eq!(job["request"]["steps"][1], json!({"op": op, "dim": "time", "limit": 7}));
        assert_eq!(job["result"]["shape"], json!([40, 6, 20]));
    }
    assert_eq!(shell.json("versions filled").as_array().unwrap().len(), 2);

    let id = shell.text("cummin sea low --dim lon --detach");
    assert_eq!(shell.json(&format!("job {id} --wait"))["state"], "committed");
    assert_eq!(shell.json(&format!("resubmit {id} --no-reuse"))["stats"]["chunks_reused"], 0);
    shell.refuses(&format!("cancel {id}"), "committed already");
    assert!(shell.text("jobs").contains(r#"sea@1.cummin(dim="lon")"#));

    shell.refuses("cummax sea peak --dim tim", "no dimension");
    shell.refuses("cummax sea peak --dim time --isel time=5:5", "empty");
    shell.refuses("rm low@1", "leave out the @");
    shell.json("rm low --purge");
    let names: Vec<Value> =
        shell.json("ls").as_array().unwrap().iter().map(|a| a["name"].clone()).collect();
    assert_eq!(names, ["filled", "heat", "sea", "soft"]);
}

#[tokio::test]
async fn an_export_imports_as_the_same_cells() {
    let shell = Shell::with_sea("up --nodes 2 --copies 1 --brick-bytes 4096");
    shell.json("cumsum sea heat --dim time --isel time=5:33");
    shell.json("export heat heat.zarr");
    shell.refuses("export heat heat.zarr", "heat.zarr");
    let job = shell.json("import heat.zarr again --chunks time=5");
    assert_eq!(job["result"]["chunks"], json!([5, 12, 8]));
    shell.refuses("import heat.zarr never --chunks depth=5", "no dimension");
    assert_eq!(shell.json("verify again")["bricks_lost"], 0);

    let client = halocline::client::Client::of(&shell.cluster()).unwrap();
    let read =
        async |name| client.read_all(&client.array(name, None).await.unwrap()).await.unwrap();
    assert_eq!(read("again").await, read("heat").await);
}

#[test]
fn a_url_needs_its_own_clusters_token_with_or_without_tls() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1");
    let (plain, token) = (shell.cluster().url, shell.text("token create ana"));
    let stranger = shell.json("init --dir other")["token"].as_str().unwrap().to_owned();
    for url in [plain.replace("http:", "https:"), plain] {
        let run = |token: &str| {
            let mut command = shell.command("cummax sea peak --dim time --json");
            let output =
                command.env("HALOCLINE_CLUSTER", &url).env("HALOCLINE_TOKEN", token).output();
            serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap()
        };
        assert_eq!(run(&token)["user"], "ana");
        assert_eq!(run(&stranger)["error"]["kind"], "unauthenticated");
    }
}

#[test]
fn up_restarts_replaces_and_grows() {
    let shell = Shell::with_sea("up --nodes 5 --brick-bytes 4096");
    let (before, bricks) = (shell.cluster(), shell.json("verify sea")["bricks"].take());
    let mode = fs::metadata(shell.path("lab/cluster.json")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);
    shell.refuses("up --nodes 4", "cannot shrink");
    shell.refuses("up --copies 1", "cannot change");

    shell.signal(0, Signal::KILL);
    shell.signal(3, Signal::KILL);
    shell.json("up --only 3");
    fs::remove_dir_all(&before.nodes[0].dir).unwrap();
    shell.json("up --nodes 6");
    let after = shell.cluster();
    for (index, (old, new)) in before.nodes.iter().zip(&after.nodes).enumerate() {
        assert_eq!((&old.url, old.pid == new.pid), (&new.url, index != 0 && index != 3));
    }
    assert_eq!(shell.json("down")["stopped"], 6);
    shell.refuses("ls", "halocline up");

    shell.json("up");
    shell.json("cumsum sea heat --dim time");
    shell.json("generate again --shape time=40,lat=12,lon=20 --chunks time=4,lon=8");
    assert_eq!(shell.json("verify again")["bricks"], bricks, "the brick size is remembered");
}

#[test]
fn a_workstation_hands_its_data_and_its_catalog_to_another_node() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1 --brick-bytes 4096");
    let first = shell.cluster().nodes.remove(0);
    let url = &first.url;
    shell.refuses(&format!("node drain {url}"), "add a node first");
    shell.refuses("node drain nowhere:1", "there is no node");
    shell.json("up --nodes 2");
    let status = shell.json("status --wait");
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["stored_bytes"] != 0));
    shell.refuses(&format!("node remove {url}"), "node drain");

    let id = shell.json(&format!("node drain {url} --wait"))["id"].take();
    assert!(shell.text("status").contains("drained"));
    shell.json(&format!("node drain {} --undo", id.as_str().unwrap()));
    shell.json(&format!("node drain {url} --wait"));
    shell.json(&format!("node remove {url}"));
    let has_left = |_| {
        first.dir.join("removed").exists() || {
            std::thread::sleep(std::time::Duration::from_millis(50));
            false
        }
    };
    assert!((0..3600).any(has_left), "the node was never told");
    shell.json("down");
    shell.json("up");
    assert_eq!(shell.json("status --wait")["nodes"].as_array().unwrap().len(), 1);
    shell.json("cumsum sea heat --dim time");
}

#[test]
fn up_says_why_a_node_stopped() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1");
    shell.json("down");
    let _taken = std::net::TcpListener::bind(shell.cluster().url.replace("http://", "")).unwrap();
    shell.refuses("up", "cannot listen on");
}

#[test]
fn a_client_passes_a_paused_node_and_down_stops_it() {
    let shell = Shell::with_sea("up --nodes 5");
    let cluster = shell.cluster();
    shell.signal(4, Signal::STOP);
    let urls = format!("{},{}", cluster.nodes[4].url, cluster.nodes[1].url);
    let mut info = shell.command("info sea");
    let info = info.env("HALOCLINE_CLUSTER", urls).env("HALOCLINE_TOKEN", &cluster.token).output();
    assert!(succeeded(info.unwrap()).contains("time=40,lat=12,lon=20"));
    assert_eq!(shell.json("down")["stopped"], 5);
    assert_eq!(shell.json("down")["stopped"], 0);
}

#[test]
fn down_leaves_alone_a_stranger_with_a_nodes_old_pid() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1");
    shell.json("down");
    let (mut stranger, mut cluster) =
        (Command::new("sleep").arg("600").spawn().unwrap(), shell.cluster());
    cluster.nodes[0].pid = stranger.id();
    fs::write(shell.path("lab/cluster.json"), json!(cluster).to_string()).unwrap();
    fs::write(shell.path("lab/node0.pid"), stranger.id().to_string()).unwrap();
    let (stopped, exit) = (shell.json("down")["stopped"].take(), stranger.try_wait().unwrap());
    stranger.kill().unwrap();
    stranger.wait().unwrap();
    assert_eq!((stopped, exit), (json!(0), None));
}

#[test]
fn the_parts_of_a_check_cover_a_kept_output_and_find_a_wrong_one() {
    let shell = Shell::with_sea("up --nodes 2 --copies 1 --brick-bytes 64KiB");
    let data = "--shape time=200,lat=90,lon=50 --chunks time=8,lat=35";
    shell.json(&format!("bench {data} --repeats 1 --check none --direct-floor --keep kept"));
    for op in ["cumsum", "smooth"] {
        let part = |i| shell.json(&format!("bench check kept kept-{op} --op {op} --part {i}/3"));
        let compared = [0, 1, 2].map(|i| part(i)["cells_compared"].as_u64().unwrap());
        assert!(!compared.contains(&0));
        assert_eq!(compared.iter().sum::<u64>(), 200 * 90 * 50);
    }
    shell.refuses("bench check kept kept-ffill --op cummax", "differs from the reference");
}

#[test]
fn benchmarks_check_their_answers_and_purge_what_they_made() {
    let shell = Shell::with_sea("up --nodes 2 --copies 1 --brick-bytes 64KiB");
    let data = "--shape time=200,lat=40,lon=50 --chunks time=8";
    let report = shell.json(&format!("bench {data} --repeats 1 --check all --small-jobs 20"));
    let runs = report["runs"].as_array().unwrap();
    assert_eq!(runs.len(), 4);
    for run in runs {
        assert_eq!(
            (&run["checked_share"], &run["stats"]["chunks_reused"]),
            (&json!(1.0), &json!(0))
        );
        let limit = &report["limits"][run["op"].as_str().unwrap()];
        let [seconds, least, multiple] =
            [&run["seconds"], &limit["seconds"], &run["limit_multiple"]]
                .map(|it| it.as_f64().unwrap());
        assert_eq!(multiple, seconds / least);
        assert_eq!(limit["bytes_read"], report["setup"]["source"]["stored_bytes"]);
        assert_eq!(limit["bytes_written"], run["output_bytes"].as_u64().unwrap() * 5 / 4);
        assert!(run["cpu_ms_per_gib"].as_f64().unwrap() > 0.0);
    }
    for part in ["disk_read", "disk_write", "network"] {
        assert!(report["hardware"][part]["slowest_mb_per_second"].as_f64().unwrap() > 0.0);
    }
    let day = shell.json(&format!("bench day {data} --jobs 30"));
    assert_eq!((&day["busy"]["small"]["jobs"], &day["failed"]), (&json!(30), &json!(0)));
    assert_eq!(shell.json("ls").as_array().unwrap().len(), 1);
}

#[test]
fn a_benchmark_checks_a_mean_against_its_own_source_only() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1 --brick-bytes 64KiB");
    let data = "--shape time=200,lat=40,lon=50 --chunks time=8";
    let report =
        shell.json(&format!("bench {data} --ops mean --warm --no-limit --check all --keep own"));
    assert_eq!(report["runs"][0]["checked_share"], 1.0);
    assert_eq!(shell.json("bench check own own-mean --op mean")["cells_compared"], 400_000);
    shell.json(&format!("generate other {data} --seed 1"));
    shell.refuses("bench check other own-mean --op mean", "differs from the reference");
}

#[test]
fn a_benchmark_reads_every_copy_from_disk_unless_it_is_warm() {
    let shell = Shell::with_sea("up --nodes 5");
    shell.json("generate big --shape time=256,lat=90,lon=200 --chunks time=8");
    let copies_read = |flags: &str| {
        let report = shell.json(&format!("bench --source big --ops cummax --repeats 2 {flags}"));
        let runs = report["runs"].as_array().unwrap().iter();
        runs.map(|run| run["copies_read"].as_f64().unwrap()).collect::<Vec<_>>()
    };
    let warm = copies_read("--warm --no-floor");
    assert!(warm.iter().all(|&copies| copies < 0.5), "{warm:?}");
    let cold = copies_read("--no-limit");
    assert!(cold.iter().all(|&copies| copies > 2.7), "{cold:?}");
}

#[test]
fn the_ocean_field_is_checked_and_compresses_as_real_fields_do() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1");
    let data = "--field ocean --shape time=400,depth=5,lat=40,lon=80 --chunks time=8";
    shell.json(&format!("bench {data} --repeats 1 --no-limit --check all --keep ocean"));
    let ocean = shell.json("info ocean");
    assert_eq!(ocean["attrs"]["units"], "degC");
    let share = ocean["stored_bytes"].as_f64().unwrap() / ocean["bytes"].as_f64().unwrap();
    assert!((0.45..0.6).contains(&share), "{share}");

    let job = shell.json(&format!("generate again {data}"));
    assert_eq!(shell.json(&format!("resubmit {}", job["id"]))["request"]["field"], "ocean");
    assert_eq!(shell.json("info sea")["made_by"], json!({"kind": "generate", "seed": 7}));
}

#[test]
fn a_benchmark_that_cannot_be_cold_fails_and_says_why() {
    let shell = Shell(TempDir::with_prefix_in("cli-", "/dev/shm").unwrap());
    shell.json("up --nodes 1 --copies 1");
    let bench = "bench --shape time=256,lat=90,lon=200 --chunks time=8 --ops cummax --repeats 1";
    shell.refuses(bench, "cummax was not cold");
    assert_eq!(shell.json(&format!("{bench} --warm"))["cold"], false);
}

#[test]
fn a_saved_plan_follows_its_sources_and_a_resubmit_does_not() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1 --dir lab");
    shell.json("mean sea usual --by time.month --isel time=:35");
    let steps = json!([
        {"op": "open", "source": "usual"},
        {"op": "open", "source": "sea"},
        {"op": "subtract", "other": {"step": 0}, "by": "time.month"},
        {"op": "cumsum", "dim": "time"},
    ]);
    let plan = json!({"source": "sea", "steps": steps});
    fs::write(shell.path("heat.json"), plan.to_string()).unwrap();
    let explained = shell.text("run heat.json --explain");
    assert!(explained.contains("1 stage ") && explained.contains("fetch usual@1"), "{explained}");
    assert_eq!(shell.json("jobs").as_array().unwrap().len(), 2, "explaining runs nothing");

    let first = shell.json("run heat.json heat");
    shell.json("max sea usual --by time.month");
    let opened = |job: Value| job["request"]["steps"][0]["version"].clone();
    assert_eq!(opened(shell.json(&format!("resubmit {}", first["id"]))), 1);
    assert_eq!(opened(shell.json("run heat.json heat")), 2);
    let history = [
        r#"halocline: usual = sea@1.max(by="time.month")"#,
        r#"halocline: heat = (sea@1.groupby("time.month") - usual@2).cumsum(dim="time", missing="skip")"#,
    ];
    assert_eq!(shell.json("info heat")["attrs"]["history"], history.join("\n"));

    shell.json("rm usual --purge");
    shell.refuses(&format!("resubmit {}", first["id"]), "usual");
    shell.refuses("run lab/up.json heat", "is not a plan");
}

#[test]
fn each_one_step_command_runs_its_step() {
    let shell = Shell::with_sea("up --nodes 1 --copies 1 --dir lab");
    for (flags, step, rank) in [
        ("sum --dims lon,lat --min-count 9", json!({"dims": ["lon", "lat"], "min_count": 9}), 1),
        ("count", json!({"dims": []}), 0),
        ("min --dim time", json!({"dims": ["time"]}), 2),
        ("cumsum --dim time --by time.year", json!({"by": "time.year"}), 3),
        ("interpolate-na --dim time --max-gap 5D", json!({"use_coordinate": true}), 3),
        ("rolling --dim lon --window 5 --fold max --periodic", json!({"periodic": true}), 3),
        ("shift --dim lat --by -2 --fill-value -inf", json!({"by": -2, "fill_value": "-inf"}), 3),
        ("diff --dim time -n 2 --label lower", json!({"n": 2, "label": "lower"}), 3),
        ("differentiate --coord time --datetime-unit D", json!({"datetime_unit": "D"}), 3),
    ] {
        let job = shell.json(&format!("{flags} sea out"));
        let ran = &job["request"]["steps"][0];
        assert_eq!(ran["op"], flags.split(' ').next().unwrap().replace('-', "_"));
        assert!(step.as_object().unwrap().iter().all(|(name, value)| ran[name] == *value), "{ran}");
        assert_eq!(job["result"]["dims"].as_array().unwrap().len(), rank, "{flags}");
    }
}
