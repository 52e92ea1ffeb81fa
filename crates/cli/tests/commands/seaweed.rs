//! A real S3-compatible store, on loopback only.

use std::path::Path;
use std::process::Command;

use vatkeep_local::Process;

use crate::harness::Workshop;

pub const KEY_ID: &str = "vatkeep";
pub const SECRET: &str = "a-secret-of-this-test";

pub struct Seaweed {
    pub process: Process,
    pub endpoint: String,
}

impl Seaweed {
    /// It serves TLS, with the certificate `ca`. `None` unless `VATKEEP_WEED` names SeaweedFS's program.
    pub fn start(shop: &mut Workshop, ca: &Path) -> Option<Self> {
        let Some(program) = std::env::var_os("VATKEEP_WEED") else {
            eprintln!("skipped: VATKEEP_WEED is not set");
            return None;
        };
        let home = shop.dir.path().to_owned();
        let identity = serde_json::json!({
            "name": "vatkeep",
            "credentials": [{ "accessKey": KEY_ID, "secretKey": SECRET }],
            "actions": ["Admin", "Read", "Write", "List"],
        });
        std::fs::write(home.join("s3.json"), serde_json::json!({ "identities": [identity] }).to_string())
            .unwrap();
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(ca, made.cert.pem()).unwrap();
        std::fs::write(ca.with_extension("key"), made.signing_key.serialize_pem()).unwrap();

        let mut weed = Command::new(program);
        weed.current_dir(&home).env_clear().env("HOME", &home).env("GOMAXPROCS", "4");
        weed.args([
            "-logtostderr",
            "server",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
        ]);
        weed.args([
            "-dir=.",
            "-master.electionTimeout=200ms",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=50",
        ]);
        weed.args(["-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        weed.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.key.file"]);
        weed.arg(ca.with_extension("key")).arg("-s3.cert.file").arg(ca);
        let mut port = 0;
        for part in ["master", "volume", "filer", "s3"] {
            port = shop.ports(2);
            weed.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]);
        }
        Some(Self {
            process: shop.spawn(&mut weed, &home.join("weed.log")),
            endpoint: format!("https://127.0.0.1:{port}"),
        })
    }

    /// Returns whether it could. The store may still be starting.
    pub async fn make_bucket(&self, name: &str, ca: &Path) -> bool {
        let mut curl = tokio::process::Command::new("curl");
        curl.args(["-q", "--fail", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        curl.args(["--user", &format!("{KEY_ID}:{SECRET}")]);
        curl.arg("--cacert").arg(ca).arg(format!("{}/{name}", self.endpoint));
        curl.stdout(std::process::Stdio::null()).arg("-sS").status().await.unwrap().success()
    }
}
