//! What can be done to a node. Each fault returns only once it has taken effect.

use std::{fs, net::TcpStream, process::Command};

use rustix::process::{Pid, Signal, kill_process};

use crate::lab::{Lab, eventually};

impl Lab {
    pub fn signal(&self, node: usize, signal: Signal) {
        let pid = Pid::from_raw(self.cluster.nodes[node].pid as i32).unwrap();
        kill_process(pid, signal).expect("the node is running");
    }

    /// Kills nodes all at once, with no warning.
    pub async fn kill(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.signal(node, Signal::KILL));
        for &node in nodes {
            let address = self.cluster.nodes[node].url.trim_start_matches("http://");
            eventually("the node is dead", async || TcpStream::connect(address).is_err()).await;
        }
    }

    /// Kills nodes, and empties their disks.
    pub async fn erase(&self, nodes: &[usize]) {
        self.kill(nodes).await;
        nodes.iter().for_each(|&node| fs::remove_dir_all(&self.cluster.nodes[node].dir).unwrap());
    }

    /// Freezes a node. Its connections stay open.
    pub async fn stall(&self, node: usize) {
        self.signal(node, Signal::STOP);
        eventually("the node stops", async || self.process(node, "State").starts_with('T')).await;
    }

    pub fn resume(&self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// Copies a node's disk as it is at one instant.
    pub async fn back_up(&self, node: usize) {
        let dir = &self.cluster.nodes[node].dir;
        self.stall(node).await;
        let copy = Command::new("cp").arg("-a").arg(dir).arg(dir.with_extension("old")).status();
        assert!(copy.unwrap().success());
        self.resume(node);
    }

    /// Kills nodes, and puts back the disks that [`Lab::back_up`] copied.
    pub async fn roll_back(&self, nodes: &[usize]) {
        self.erase(nodes).await;
        for dir in nodes.iter().map(|&node| &self.cluster.nodes[node].dir) {
            fs::rename(dir.with_extension("old"), dir).unwrap();
        }
    }

    /// One field of the kernel's account of a node's process.
    pub fn process(&self, node: usize, field: &str) -> String {
        let path = format!("/proc/{}/status", self.cluster.nodes[node].pid);
        let status = fs::read_to_string(path).unwrap();
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
        value.unwrap().trim().to_owned()
    }
}
