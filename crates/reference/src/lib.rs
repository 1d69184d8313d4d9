//! A plain sequential reference that shares no code with the engine.
