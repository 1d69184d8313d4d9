// The parts of the API's answers that the dashboard reads. /v1/openapi.json has them whole.

type Query = Record<string, string | number | null | undefined>;
type Child = Node | string | number | false | null | undefined | Child[];
type Ranges = [number, number][];
type JobState = "running" | "committed" | "failed" | "cancelled";

/** What a page is given. Its signal fires when the user leaves it. */
interface Visit {
  params: URLSearchParams;
  signal: AbortSignal;
}

interface Status {
  healthy: boolean;
  ready: boolean;
  copies: number;
  losses_tolerable: number;
  data_losses_tolerable: number;
  catalog_losses_tolerable: number;
  groups_filling: number;
  groups_unavailable: number;
  repair_bytes: number;
  move_bytes: number;
  settled: boolean;
  arrays: number;
  jobs_running: number;
  nodes: Member[];
  dead_nodes: { id: string; url: string; trouble: string | null; has_last_copy: boolean }[];
}

interface Member {
  id: string;
  url: string;
  alive: boolean;
  voter: boolean;
  leader: boolean;
  phase: string;
  suspicion: { job: number | null; set_aside: boolean } | null;
  stored_bytes: number;
  free_bytes: number;
  total_bytes: number;
  failed_disks?: { dir: string; fault: string }[];
}

interface Usage {
  room_bytes: number;
  users: { user: string; bytes: number; quota_bytes: number | null }[];
}

type Origin =
  | { kind: "upload" }
  | { kind: "generate"; seed: number }
  | { kind: "import"; files: number }
  | { kind: "edit"; version: number }
  | { kind: "derive"; source: string; version: number; steps: Step[]; steps_left_out?: boolean };

interface Step {
  op: string;
  dim?: unknown;
  source?: string;
  version?: number;
}

interface ArrayInfo {
  name: string;
  version: number;
  dims: string[];
  shape: number[];
  chunks: number[];
  dtype: string;
  bytes: number;
  stored_bytes: number;
  protection: "copies" | "parity";
  disk_bytes?: number;
  user: string;
  created_ms: number;
  made_by: Origin;
  attrs?: Record<string, unknown>;
}

interface ArrayPage {
  arrays: ArrayInfo[];
  next: string | null;
}

interface Job {
  id: number;
  state: JobState;
  draft?: boolean;
  user: string;
  output: string;
  request: Origin;
  submitted_ms: number;
  ended_ms: number | null;
  coordinator: string | null;
  progress: Progress;
  stats: Record<string, number>;
  result: ArrayInfo | null;
  error: { kind: string; message: string } | null;
  unfinished: Ranges[];
}

interface Progress {
  stage: number;
  stages: number;
  bricks_done: number;
  bricks_total: number;
  place: number;
}

interface Bricks {
  state: JobState;
  is_stage_known: boolean;
  progress: Progress;
  dims: string[];
  shape: number[];
  phases: string;
}

interface Span {
  name: string;
  seconds: number;
}

interface NodeTime {
  url: string;
  bricks: number;
  seconds: number;
  phases: Span[];
  why: string;
}

interface Explanation {
  seconds: number;
  timeline: Span[];
  nodes: number;
  median: NodeTime | null;
  slowest: NodeTime[];
}

interface Tick {
  at: number;
  label: string;
}

interface Axis {
  dim: string | null;
  units: string;
  length: number;
  indices: number[];
  labels: string[];
  ticks: Tick[];
}

interface Sample {
  long_name: string;
  units: string;
  x: Axis;
  y: Axis;
  fixed: { dim: string; index: number; label: string }[];
  dtype: string;
  cells: string;
}

interface ColourMap extends Sample {
  scale: {
    min: number;
    max: number;
    extremes: number[] | null;
    colours: number[][];
    ticks: Tick[];
  };
  shades: string;
}
