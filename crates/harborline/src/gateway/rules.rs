//! The rules for keys, values, tickets and events, in JSON Schema. A request that fits them is well formed.
//!
//! The one exception is size, which a schema counts in characters and the gateway in bytes.

use proofs::Key;
use proofs::transaction::CHOICES_MAX;
use serde_json::{Value, json};

/// Any character but a control character, and the same without the slash.
const ANY: &str = r"[^\x00-\x1f\x7f]";
const NAMING: &str = r"[^\x00-\x1f\x7f/]";
const BASE64: &str = "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$";

pub fn add_to(document: &mut Value) {
    let path = |ending: String, name: &str| {
        let (pattern, example) = (format!("^{ANY}*/{ending}$"), format!("dock/ORD-17/2027-01-04/{name}"));
        json!({"type": "string", "pattern": pattern, "maxLength": Key::BYTES_MAX, "examples": [example]})
    };
    let (key, folder) = (path(format!("{NAMING}+"), "0800"), path(String::new(), ""));
    let either = path(format!("{NAMING}*"), "");
    let choices = json!({"minItems": 1, "maxItems": CHOICES_MAX, "items": {"type": "array", "minItems": 1, "items": key}});
    let reads_or_not = json!({"anyOf": [
        {"required": ["read_height"], "properties": {"read_height": {"type": "integer"}}},
        {"required": ["writes"], "properties": {"reads": {"maxItems": 0}, "writes": {"minProperties": 1}}},
    ]});
    for (place, rule) in [
        ("Content/oneOf/0", json!({"maxLength": proofs::Value::BYTES_MAX})),
        ("Content/oneOf/1/properties/base64", json!({"pattern": BASE64})),
        ("Transaction", reads_or_not),
        ("Transaction/properties/reads", json!({"items": either})),
        ("Transaction/properties/writes", json!({"propertyNames": key})),
        ("Booking/properties/any_of", choices.clone()),
        ("Booking/properties/also", json!({"propertyNames": key})),
        ("Held/properties/keys", json!({"items": key})),
        ("Move/properties/any_of", choices),
    ] {
        let schema =
            document.pointer_mut(&format!("/components/schemas/{place}")).expect("a shape has that part");
        rule.as_object().into_iter().flatten().for_each(|(name, rule)| schema[name] = rule.clone());
    }

    let kinds = ["changes", "displaced", "notice", "error"];
    for stream in super::streams::PATHS {
        document["paths"][stream]["get"]["responses"]["200"]["content"]["text/event-stream"]["schema"] = json!({
            "type": "object",
            "description": "One event",
            "required": ["event", "data"],
            "properties": {"event": {"enum": kinds}, "id": {"type": "string"}, "data": {"type": "string"}},
        });
    }

    let paths = document["paths"].as_object_mut().into_iter().flat_map(|paths| paths.values_mut());
    let lists = paths.filter_map(|path| path.pointer_mut("/get/parameters")?.as_array_mut());
    for parameter in lists.flatten() {
        // One that is optional is left out, and is never the word "null".
        if let Some(kind) = parameter["schema"]["type"].get(0).cloned() {
            parameter["schema"]["type"] = kind;
        }
        // A folder is paged after a key, and a history after a height.
        if parameter["schema"]["type"] != "string" {
            continue;
        }
        parameter["schema"] = match parameter["name"].as_str() {
            Some("key" | "after") => key.clone(),
            Some("folder") => folder.clone(),
            Some("path") => either.clone(),
            Some("ticket") => {
                json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}@[0-9]{1,19}@[0-9a-fA-F]{8}$"})
            }
            _ => continue,
        };
    }
}
