//! The rules for keys, values, names, days, tickets and events, in JSON Schema. A request that fits them is well formed.
//!
//! The exceptions are size, which a schema counts in characters and the gateway in bytes, and which keys can be booked.

use std::sync::LazyLock;

use freight::schema;
use proofs::Key;
use proofs::transaction::CHOICES_MAX;
use serde_json::{Value, json};

/// Any character but a control character, and the same without the slash.
const ANY: &str = r"[^\x00-\x1f\x7f]";
const NAMING: &str = r"[^\x00-\x1f\x7f/]";
const BASE64: &str = "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$";

static NAME: LazyLock<Value> = LazyLock::new(schema::name);

fn extend(schema: &mut Value, rules: &Value) {
    rules.as_object().into_iter().flatten().for_each(|(name, rule)| schema[name] = rule.clone());
}

pub fn add_to(document: &mut Value) {
    let path = |ending: String, name: &str| {
        let (pattern, example) = (format!("^{ANY}*/{ending}$"), format!("dock/ORD-17/2027-01-04/{name}"));
        json!({"type": "string", "pattern": pattern, "maxLength": Key::BYTES_MAX, "examples": [example]})
    };
    let (key, folder) = (path(format!("{NAMING}+"), "0800"), path(String::new(), ""));
    let either = path(format!("{NAMING}*"), "");
    let choices = json!({"minItems": 1, "maxItems": CHOICES_MAX, "items": {"type": "array", "minItems": 1, "items": key}});
    let reads_or_not = json!({"anyOf": [
        {"required": ["read_height"], "properties": {"read_height": {"type": "integer"}, "if": {"type": "null"}}},
        {"required": ["writes"], "properties": {"reads": {"maxItems": 0}, "writes": {"minProperties": 1}, "read_height": {"type": "null"}}},
    ]});
    let names_a_key = json!({"not": {"type": "object", "properties": {"keys": {"maxItems": 0}}}});
    let words = json!({"pattern": r"[^\s\x85]", "maxLength": 200});
    let (doors, slot) = (json!({"minItems": 1, "maxItems": 256}), json!({"multipleOf": 5}));
    // Some tools ignore a rule that stands beside a reference.
    let from = &mut document["components"]["schemas"]["Move"]["properties"]["from"];
    *from = json!({"description": from["description"], "oneOf": [{"$ref": from["$ref"]}]});
    for (place, rule) in [
        ("Content/oneOf/0", json!({"maxLength": proofs::Value::BYTES_MAX})),
        ("Content/oneOf/1", json!({"additionalProperties": false})),
        ("Content/oneOf/1/properties/base64", json!({"pattern": BASE64})),
        ("Transaction", reads_or_not),
        ("Transaction/properties/reads", json!({"items": either})),
        ("Transaction/properties/writes", json!({"propertyNames": key})),
        ("Transaction/properties/if", json!({"propertyNames": key, "minProperties": 1})),
        ("Condition", json!({"pattern": "^[0-9a-f]{32}$"})),
        ("Addition/properties/add", json!({"propertyNames": key, "minProperties": 1})),
        ("Booking/properties/any_of", choices.clone()),
        ("Booking/properties/also", json!({"propertyNames": key})),
        ("Keys/properties/keys", json!({"items": key})),
        ("Held/properties/keys", json!({"items": key})),
        ("Move/properties/any_of", choices),
        ("Move/properties/from", names_a_key.clone()),
        ("Booking/properties/replaces", names_a_key),
        ("AppointmentRequest/properties/facility", NAME.clone()),
        ("AppointmentRequest/properties/door", NAME.clone()),
        ("AppointmentRequest/properties/start", schema::time()),
        ("AppointmentRequest/properties/load", words.clone()),
        ("AppointmentRequest/properties/latest_start", schema::time()),
        ("AppointmentRequest/properties/load_type", NAME.clone()),
        ("StopRequest/properties/facility", NAME.clone()),
        ("StopRequest/properties/door", NAME.clone()),
        ("StopRequest/properties/start", schema::time()),
        ("StopRequest/properties/latest_start", schema::time()),
        ("StopRequest/properties/load_type", NAME.clone()),
        ("StopRequest/properties/adopt", json!({"pattern": "^[0-9a-fA-F]{20}$"})),
        ("LoadChanges/properties/load", words.clone()),
        ("TripSpace/properties/trailer", NAME.clone()),
        ("TripSpace/properties/day", schema::day()),
        ("TripSpace/properties/load", words.clone()),
        ("Ruling/properties/day", schema::day()),
        ("VisitMove/properties/day", schema::day()),
        ("VisitMove/properties/door", NAME.clone()),
        ("VisitMove/properties/start", schema::time()),
        ("MoveRequest/properties/door", NAME.clone()),
        ("MoveRequest/properties/start", schema::time()),
        ("SpaceRequest/properties/load", words.clone()),
        ("Plan/properties/name", words.clone()),
        ("Plan/properties/doors", doors.clone()),
        ("Plan/properties/slot_minutes", slot.clone()),
        ("PlanChanges/properties/name", words),
        ("PlanChanges/properties/doors", doors),
        ("PlanChanges/properties/slot_minutes", slot),
    ] {
        let schema =
            document.pointer_mut(&format!("/components/schemas/{place}")).expect("a shape has that part");
        extend(schema, &rule);
    }
    // Generators of clients take an object that says nothing of its properties for one that has none.
    let shapes =
        document["components"]["schemas"].as_object_mut().into_iter().flat_map(|all| all.values_mut());
    for (name, field) in shapes.filter_map(|shape| shape.get_mut("properties")?.as_object_mut()).flatten() {
        if name == "details" || name == "private" && field["type"] != "array" {
            field["additionalProperties"] = true.into();
        }
    }
    add_to_freights_parameters(document);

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
        // A folder is paged after a key, a history after a height, and a search after a text that has its own pattern.
        if parameter["schema"]["type"] != "string"
            || parameter["name"] == "after" && parameter["schema"]["pattern"].is_string()
        {
            continue;
        }
        parameter["schema"] = match parameter["name"].as_str() {
            Some("key" | "after") => key.clone(),
            Some("folder") => folder.clone(),
            Some("path") => either.clone(),
            Some(bound @ ("prefix" | "start" | "end")) => {
                let pattern = format!("^{NAMING}{}$", if bound == "end" { "+" } else { "*" });
                json!({"type": "string", "pattern": pattern, "maxLength": Key::BYTES_MAX})
            }
            Some("ticket") => {
                json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}@[0-9]{1,19}@[0-9a-fA-F]{8}$"})
            }
            _ => continue,
        };
    }
}

fn add_to_freights_parameters(document: &mut Value) {
    for (path, item) in document["paths"].as_object_mut().into_iter().flatten() {
        let is_named = path.starts_with("/v1/facilities") || path.starts_with("/v1/trailers");
        let operations = item.as_object_mut().into_iter().flat_map(|item| item.values_mut());
        for parameter in operations.filter_map(|each| each.get_mut("parameters")?.as_array_mut()).flatten() {
            match parameter["name"].as_str() {
                Some("day") => extend(&mut parameter["schema"], &schema::day()),
                Some("from" | "to")
                    if path.contains("/report")
                        || path.ends_with("/visits.csv")
                        || path.ends_with("/appointments") =>
                {
                    extend(&mut parameter["schema"], &schema::day())
                }
                Some("facility") if path.ends_with("/appointments") => {
                    extend(&mut parameter["schema"], &NAME)
                }
                Some("id" | "load_type") if is_named => extend(&mut parameter["schema"], &NAME),
                _ => {}
            }
        }
    }
}
